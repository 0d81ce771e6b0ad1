#!/usr/bin/env bash
# Starts a throwaway MooseFS with goal 3, runs a command, and removes the store.
#
#   sudo [SERVER_COUNT=5] [HDD_FSYNC_BEFORE_CLOSE=1] [IO_RETRIES=30] examples/moosefs/store.sh COMMAND...
#
# The command sees the mounts /run/store/A and /run/store/B, and /run/store/hooks.toml.
# Packages: moosefs-master moosefs-chunkserver moosefs-client xfsprogs. See docs/real-stores.md.
set -euo pipefail
. "$(dirname "$(realpath "$0")")/../common.sh"

# count_chunkservers ARGUMENT...: print how many the scenario among the arguments lists, or 5.
count_chunkservers() {
  local argument count
  for argument; do
    [[ $argument == *.toml ]] && count=$(grep -sc "^\"$ADDRESS:[0-9]*\" *=" "$argument") && break
    count=5
  done
  echo "${count:-5}"
}

export SERVER_COUNT=${SERVER_COUNT:-$(count_chunkservers "$@")}
REBALANCE_LIMITS=${REBALANCE_LIMITS:-10,20} # with 0,0 the master moves no intact chunk
FIRST_PORT=9500
CHUNK_SIZE=$((64 << 20))
CHUNK_HEADER_SIZE=8192
DAEMON_SETTINGS='
WORKING_USER = root
WORKING_GROUP = root
NICE_LEVEL = 0
DISABLE_OOM_KILLER = 0'
MOUNT_OPTIONS=(-H "$ADDRESS" -o mfsnice=0,mfsallowoomkiller -o "mfsioretries=${IO_RETRIES:-30}"
  -o mfscachemode=DIRECT,mfsattrcacheto=0,mfsdirentrycacheto=0)
MASTER_COMMAND=(mfsmaster -c "$WORK/master.cfg" -a start) # -a replays the change log after a kill

start_store() {
  local number mount_point
  mkdir "$WORK/master"
  cp /var/lib/mfs/metadata.mfs.empty "$WORK/master/metadata.mfs"
  echo "$ADDRESS / rw,alldirs,admin,maproot=0:0" >"$WORK/exports.cfg"
  # The last four settings shorten a heal from about ten minutes to at most two.
  cat >"$WORK/master.cfg" <<EOF
$DAEMON_SETTINGS
DATA_PATH = $WORK/master
EXPORTS_FILENAME = $WORK/exports.cfg
TOPOLOGY_FILENAME = /dev/null
# By default the master replies before its change log is written.
CHANGELOG_SAVE_MODE = 1
REPLICATIONS_DELAY_INIT = 0
CHUNKS_LOOP_MIN_TIME = 60
CHUNKS_WRITE_REP_LIMIT = 20,10,$REBALANCE_LIMITS
CHUNKS_READ_REP_LIMIT = 20,10,$REBALANCE_LIMITS
EOF
  "${MASTER_COMMAND[@]}"

  for ((number = 0; number < SERVER_COUNT; number++)); do
    create_disk "$number" 2G
    mkdir "$WORK/chunkserver$number"
    echo "$WORK/disk$number" >"$WORK/hdd$number.cfg"
    cat >"$WORK/chunkserver$number.cfg" <<EOF
$DAEMON_SETTINGS
DATA_PATH = $WORK/chunkserver$number
HDD_CONF_FILENAME = $WORK/hdd$number.cfg
MASTER_HOST = $ADDRESS
MASTER_RECONNECTION_DELAY = 1
CSSERV_LISTEN_PORT = $((FIRST_PORT + number))
# By default two I/O errors in ten minutes take a disk out of service.
HDD_ERROR_TOLERANCE_COUNT = 10
HDD_ERROR_TOLERANCE_PERIOD = 10
HDD_FSYNC_BEFORE_CLOSE = ${HDD_FSYNC_BEFORE_CLOSE:-1}
# MB/s of the background scrub, which 0 turns off.
HDD_TEST_SPEED = ${HDD_TEST_SPEED:-1}
EOF
    hook_restart "$number"
  done

  for mount_point in A B; do mfsmount "$WORK/$mount_point" "${MOUNT_OPTIONS[@]}"; done
  for number in 3 4; do env --chdir "$WORK/A" mfsscadmin create -K "$number*" "copies$number"; done
  mfssetsclass copies3 "$WORK/A"
  mfssettrashtime 0 "$WORK/A"
  wait_until has_all_disks
}

describe_store() { mfsmaster -v && cat "$WORK"/{master,chunkserver0}.cfg; }

describe_nodes() {
  local number mount_point
  for ((number = 0; number < SERVER_COUNT; number++)); do
    describe_node "servers.$number" "$WORK/disk$number" \
      mfschunkserver -c "$WORK/chunkserver$number.cfg" start
    echo "allow_destructive = ['wipe_disk']"
    echo "fill_file_system = '$WORK/disk$number'"
  done
  describe_node metadata.master "$WORK/master" "${MASTER_COMMAND[@]}"
  echo "ready = 'store call_for_all_servers wait_until_registered'"
  for mount_point in "$WORK"/{A,B}; do
    describe_node "mounts.'$mount_point'" '' mfsmount "$mount_point" "${MOUNT_OPTIONS[@]}"
    echo "get_pid = ['pgrep', '--newest', '--full', '^mfsmount .*$mount_point']" # it sets its title
  done
}

has_all_disks() {
  (($(stat --file-system --format '%b * %S' "$WORK/A") > (SERVER_COUNT - 1) * (2 << 30)))
}

get_server_number() { echo $((${1##*:} - FIRST_PORT)); }

get_server_pid() {
  mfschunkserver -c "$WORK/chunkserver$1.cfg" test 2>&1 | sed -n 's/.*pid: *//p'
}

is_connected_to_master() {
  [[ $(ss -Htnp state established '( dport = :9420 )') == *"pid=$(get_server_pid "$1"),"* ]]
}

hook_restart() {
  is_server_running "$1" ||
    mfschunkserver -c "$WORK/chunkserver$1.cfg" start >>"$WORK/log/chunkserver$1.log" 2>&1
  hook_ready "$1"
}

hook_ready() { wait_until is_connected_to_master "$1"; }
is_registered_or_down() { ! is_server_running "$1" || is_connected_to_master "$1"; }
wait_until_registered() { wait_until is_registered_or_down "$1"; }

# The master evens out the disks' usage, so a large file on one disk moves chunks away from it.
command_rebalance() {
  rm -f "$WORK"/disk*/imbalance
  ! mountpoint -q "$WORK/disk$1" || fallocate --length 128M "$WORK/disk$1/imbalance"
}

# A rebalance gives a chunk a fourth copy for a moment. These two commands prolong that state.
command_add_copy() { mfssetsclass -r copies4 "$WORK/A"; }
command_remove_copy() { mfssetsclass -r copies3 "$WORK/A"; }

# change_byte FILE OFFSET: invert one byte of one replica, and print the name of its server.
change_byte() {
  local chunk server
  read -r chunk server < <(mfsfileinfo "$WORK/A/$1" | awk -v label="$(($2 / CHUNK_SIZE)):" \
    '$1 == "chunk" { chunk = $2 == label ? $3 : "" } chunk && /status:VALID/ { print chunk, $3 }')
  invert_byte "$WORK/disk$(get_server_number "$server")"/*/"chunk_$chunk.mfs" \
    $((CHUNK_HEADER_SIZE + $2 % CHUNK_SIZE))
  echo "$server"
}

run_main "$@"
