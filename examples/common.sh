# The part of gluster/store.sh, moosefs/store.sh and cephfs/store.sh that is the same for all.
#
# A store's script defines start_store, describe_nodes, get_server_pid, get_server_number,
# describe_store, hook_restart, command_rebalance and change_byte, and then calls run_main.
# Each function hook_NAME becomes the hook NAME of $WORK/hooks.toml, and each function
# command_NAME the command NAME. They get a server's number. hook_kill and hook_restart are only
# for use by hand: stamphunt derives its own from each node's command.

export WORK=/run/store
ADDRESS=192.0.2.1
EXAMPLES=$(dirname "$(realpath "${BASH_SOURCE[0]}")")

# wait_until COMMAND...: repeat the command until it succeeds, for at most three minutes.
wait_until() {
  local deadline=$((SECONDS + 180))
  until "$@"; do
    if ((SECONDS > deadline)); then
      echo "timeout while waiting for: $*" >&2
      return 1
    fi
    sleep 0.2
  done
}

# create_disk NUMBER SIZE
create_disk() {
  mkdir "$WORK/disk$1"
  truncate -s "$2" "$WORK/disk$1.img"
  mkfs.xfs -q "$WORK/disk$1.img"
  hook_power_on "$1"
}

# invert_byte PATH OFFSET
invert_byte() {
  local byte
  byte=$(od -An -tu1 -j "$2" -N 1 "$1")
  printf "\\x$(printf %02x $((byte ^ 255)))" |
    dd of="$1" bs=1 seek="$2" conv=notrunc,fsync status=none
}

is_server_running() {
  local pid
  pid=$(get_server_pid "$1" 2>/dev/null) && [[ -n $pid && -e /proc/$pid ]]
}

hook_kill() {
  local pid
  is_server_running "$1" || return 0
  pid=$(get_server_pid "$1")
  kill -KILL "$pid"
  wait_until test ! -e "/proc/$pid"
}

# The process is stopped first, so that it can neither report the disk's errors to its peers nor
# acknowledge an fsync that overlaps the shutdown.
hook_power_loss() {
  ! is_server_running "$1" || kill -STOP "$(get_server_pid "$1")"
  xfs_io -x -c shutdown "$WORK/disk$1"
  hook_kill "$1"
  wait_until umount --quiet --recursive "$WORK/disk$1"
}

hook_power_on() {
  mountpoint -q "$WORK/disk$1" || wait_until mount -o loop "$WORK/disk$1.img" "$WORK/disk$1"
}

# A store whose servers change defines its own.
list_server_numbers() { seq 0 $((SERVER_COUNT - 1)); }

# call_for_all_servers FUNCTION...: call each function for all servers at once.
call_for_all_servers() {
  local function_name
  for function_name; do
    list_server_numbers | xargs --max-procs 0 --max-args 1 store "$function_name"
  done
}

# fill_disk NUMBER: allocate all free space in the file "filler". stamphunt has its own filler.
fill_disk() {
  local free_size
  free_size=$(($(stat --file-system --format '%a * %S' "$WORK/disk$1")))
  fallocate --length $((free_size * 9 / 10)) "$WORK/disk$1/filler"
  cat /dev/zero >>"$WORK/disk$1/filler" 2>/dev/null || true
}

# list_functions PREFIX: print the names of those functions, without the prefix.
list_functions() {
  declare -F | sed -n "s/^declare -f $1//p"
}

write_host_config() {
  format_host_config >"$WORK/hooks.toml.new"
  mv "$WORK/hooks.toml.new" "$WORK/hooks.toml"
}

format_host_config() {
  local name
  echo "collect_logs = 'cp -r $WORK/log/. \"\$STAMPHUNT_OUTPUT_DIRECTORY\"'"
  echo "describe_store = ['$WORK/bin/store', 'describe_store']"
  printf '\n[hooks]\ntimeout = "4min"\n'
  for name in $(list_functions hook_ | grep -vxE 'kill|restart'); do
    echo "$name = [\"$WORK/bin/store\", \"call_for_server\", \"hook_$name\"]"
  done
  printf '\n[hooks.commands]\n'
  for name in $(list_functions command_); do
    echo "$name = [\"$WORK/bin/store\", \"call_for_server\", \"command_$name\"]"
  done
  describe_nodes
}

# describe_node TABLE DATA_DIRECTORY COMMAND...
describe_node() {
  printf '\n[%s]\ncommand = [%s]\n' "$1" "$(printf '"%s", ' "${@:3}")"
  [[ -z $2 ]] || echo "data_directory = \"$2\""
}

call_for_server() {
  "$1" "$(get_server_number "$STAMPHUNT_SERVER")"
}

# Like a store's own balancer, this moves data without telling stamphunt.
rebalance_forever() {
  while sleep "$REBALANCE_INTERVAL"; do
    store command_rebalance "$(list_server_numbers | shuf -n 1)" || true
  done
}

# run_in_namespaces STORE_DIRECTORY COMMAND...
run_in_namespaces() {
  (($$ == 1))
  ip link set lo up
  ip address add "$ADDRESS/32" dev lo
  hostname localhost
  mount -t tmpfs tmpfs /run
  mkdir "$WORK"
  mount --bind "$1" "$WORK"
  shift
  mkdir "$WORK"/{bin,log,A,B}
  printf '#!/bin/bash\nexec bash %q --call "$@"\n' "$(realpath "$0")" >"$WORK/bin/store"
  chmod +x "$WORK/bin/store"
  export PATH=$WORK/bin:$PATH:$EXAMPLES/../.venv/bin

  trap 'echo "the store did not start:"; cat "$WORK/log/start.log"' EXIT
  (start_store) >"$WORK/log/start.log" 2>&1 </dev/null
  trap - EXIT
  sync --file-system "$WORK"/disk*/ # so that an early power loss does not undo the set-up
  write_host_config
  [[ -z ${REBALANCE_INTERVAL:-} ]] || rebalance_forever >"$WORK/log/rebalance.log" 2>&1 &
  "$@" # not with exec: this shell has process ID 1, and reaps the daemons
}

run_main() {
  case ${1:---help} in
  --call)
    shift
    "$@"
    ;;
  -*)
    sed -n '2,/^set /s/^# \?//p' "$0" >&2
    exit 2
    ;;
  *)
    ((EUID == 0)) || { echo "$0 needs root" >&2 && exit 2; }
    store_directory=$(mktemp -d)
    trap 'rm -rf "$store_directory"' EXIT
    trap : INT TERM # first wait for the command, which gets the signal too
    unshare --net --uts --ipc --mount --pid --fork --mount-proc --kill-child \
      bash "$0" --call run_in_namespaces "$store_directory" "$@"
    ;;
  esac
}
