#!/usr/bin/env bash
# Starts a throwaway replica-3 GlusterFS volume, runs a command, and removes the volume.
#
#   sudo [SERVER_COUNT=6] [VOLUME_OPTIONS='KEY VALUE...'] examples/gluster/store.sh COMMAND...
#
# The command sees the mounts /run/store/A and /run/store/B, and /run/store/hooks.toml.
# Packages: glusterfs-server glusterfs-client xfsprogs attr. See docs/real-stores.md.
set -euo pipefail
. "$(dirname "$(realpath "$0")")/../common.sh"
. "$EXAMPLES/gluster/volume.sh"

SERVER_COUNT=${SERVER_COUNT:-6}
BRICK_SIZE=3G # a campaign keeps the files of its failed runs

start_store() {
  # A brick that fails a single write stays stale until the next heal, by default for 600 s.
  # With the default ping-timeout of 42 s, a short partition would cause no failover.
  VOLUME_OPTIONS="cluster.heal-timeout 5 network.ping-timeout 3 ${VOLUME_OPTIONS:-}" create_volume "$SERVER_COUNT"
  # The client ID of geo-replication, to which the volume shows its shards.
  mkdir "$WORK/shards"
  glusterfs --volfile-server "$ADDRESS" --volfile-id v --client-pid=-1 --entry-timeout=0 \
    "$WORK/shards"
}

describe_store() { gluster --version | sed -n 1p && gluster volume info v | grep -v '^Volume ID'; }

describe_nodes() {
  local number mount_point arguments
  for number in $(list_server_numbers); do
    [[ -s $WORK/brick$number.command ]] || wait_until save_brick_command "$number"
    mapfile -d '' arguments <"$WORK/brick$number.command"
    describe_node "servers.'$(get_server_name "$number")'" "$WORK/disk$number/brick" "${arguments[@]}"
    # A restarted glusterd starts the bricks that are down, with other ports.
    echo "get_pid = 'cat /run/gluster/vols/v/*-disk$number-brick.pid'"
    echo "fill_file_system = '$WORK/disk$number'"
  done
  describe_node metadata.glusterd /var/lib/glusterd glusterd --pid-file /run/glusterd.pid
  for mount_point in A B; do
    describe_node "mounts.'$WORK/$mount_point'" '' "${MOUNT_COMMAND[@]}" \
      --log-file "$WORK/log/$mount_point.log" "$WORK/$mount_point"
  done
}

list_server_numbers() { sed -n 's/^brick-[0-9]*=.*-disk\([0-9]*\)-brick$/\1/p' /var/lib/glusterd/vols/v/info; }
save_brick_command() { is_server_running "$1" && cat "/proc/$(get_brick_pid "$1")/cmdline" >"$WORK/brick$1.command"; }
get_server_pid() { get_brick_pid "$1"; }
get_server_name() { echo "$ADDRESS:$WORK/disk$1/brick"; }
get_server_number() { sed 's|.*/disk\([0-9]*\)/brick.*|\1|' <<<"$1"; }

# glusterd refuses a command while another one runs, and many while a brick is down.
run_gluster() { wait_until gluster --mode=script "$@"; }

# `gluster volume start v force` would also start the bricks that other faults hold down.
hook_restart() {
  is_server_running "$1" || xargs --null --arg-file "$WORK/brick$1.command" env >/dev/null 2>&1
  hook_ready "$1"
}

hook_ready() { wait_until is_brick_connected "$1"; }
hook_heal() { timeout 5 gluster volume heal v || true; }

is_brick_connected() {
  local mount_point translator
  [[ $(ss -Htlnp) == *"pid=$(get_brick_pid "$1"),"* ]] || return
  for mount_point in A B; do
    # A mount that is down, or has no quorum in any replica set, does not show its state.
    [[ -e $WORK/$mount_point/.meta/graphs/active ]] || continue
    translator=$(awk -v path="$WORK/disk$1/brick" '$1 == "volume" { name = $2 }
      $2 == "remote-subvolume" && $3 == path { print name }' "$WORK/$mount_point/.meta/graphs/active/volfile")
    grep -qs '^connected = 1' "$WORK/$mount_point/.meta/graphs/active/$translator/private" || return
  done
}

# cut_brick NUMBER SECONDS: drop all packets of the brick. Only one call may run at a time.
cut_brick() {
  local port
  port=$(tr '\0' '\n' <"$WORK/brick$1.command" | grep -A1 brick-port | tail -1)
  nft "table inet cut { chain input { type filter hook input priority 0;
    tcp dport $port drop; tcp sport $port drop; }; }"
  sleep "$2"
  nft delete table inet cut
}

is_volume_healed() {
  [[ $(gluster volume heal v info | grep '^Number of entries' | sort -u) == 'Number of entries: 0' ]]
}

# Print the name of a brick on a new disk.
create_brick() (
  flock 9
  local disks=("$WORK"/disk*.img)
  create_disk ${#disks[@]} "$BRICK_SIZE"
  get_server_name ${#disks[@]}
) 9>"$WORK/disks.lock"

# has_migration_ended ARGUMENT...: the arguments of `gluster volume`, without "status".
has_migration_ended() { [[ $(gluster volume "$@" status) =~ completed|failed\ |stopped ]]; }

# A migration sometimes never ends. Its callers then stop it.
wait_for_migration() { timeout 25 store wait_until has_migration_ended "$@"; }

# A fault can make a rebalance fail, and can leave it marked as running.
run_rebalance() {
  gluster --mode=script volume rebalance v stop >/dev/null 2>&1 || true
  # The process of a migration that hangs ignores `stop`, and prevents every later start.
  cat /var/lib/glusterd/vols/v/rebalance/*.pid 2>/dev/null | xargs -r kill -KILL 2>/dev/null || true
  gluster volume rebalance v start force && wait_for_migration rebalance v &&
    [[ $(run_gluster volume rebalance v status | tee /dev/stderr) == *completed* ]]
}

command_add_brick() {
  run_gluster volume add-brick v "$(create_brick)" "$(create_brick)" "$(create_brick)" force
  write_host_config
  wait_until run_rebalance
}

command_replace_brick() {
  local brick
  brick=$(create_brick)
  run_gluster volume replace-brick v "$(get_server_name "$1")" "$brick" commit force
  write_host_config
  wait_until is_brick_connected "$(get_server_number "$brick")"
  wait_until is_volume_healed
}

# Moves the files off the server's replica set. The empty bricks stay in the volume.
command_drain_bricks() {
  local first=$(($1 / 3 * 3)) number bricks=()
  for number in $first $((first + 1)) $((first + 2)); do bricks+=("$(get_server_name $number)"); done
  run_gluster volume remove-brick v "${bricks[@]}" start
  wait_for_migration remove-brick v "${bricks[@]}" || true
  run_gluster volume remove-brick v "${bricks[@]}" stop
}

# Moves the files off the server's replica set, and back.
command_rebalance() (
  flock 9
  command_drain_bricks "$1"
  wait_until run_rebalance
) 9>"$WORK/rebalance.lock"

# change_byte FILE OFFSET: invert one byte of one replica, and print the name of its server.
change_byte() {
  local path=$1 offset=$2 shard_size copy
  if [[ $(gluster volume get v features.shard) =~ \ on\ *$ ]]; then
    shard_size=$(gluster volume get v features.shard-block-size | awk 'END { print $2 }' |
      numfmt --from=iec --suffix=B | tr -d B)
    ((offset < shard_size)) ||
      path=.shard/$(cd "$WORK/A" && getfattr --only-values -n glusterfs.gfid.string "$1" | tr -d '\0').$((offset / shard_size))
    offset=$((offset % shard_size))
  fi
  copy=$(find "$WORK"/disk*/brick/"$path" -size +0 -print -quit)
  invert_byte "$copy" "$offset"
  get_server_name "$(get_server_number "$copy")"
}

run_main "$@"
