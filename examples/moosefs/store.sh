#!/usr/bin/env bash
# Starts a throwaway MooseFS with goal 3, runs a command, and removes the store.
#
#   sudo [HDD_FSYNC_BEFORE_CLOSE=1] [IO_RETRIES=30] examples/moosefs/store.sh COMMAND...
#
# The command sees the mounts /run/store/A and /run/store/B, and /run/store/hooks.toml.
# Packages: moosefs-master moosefs-chunkserver moosefs-client xfsprogs. See docs/real-stores.md.
set -euo pipefail
. "$(dirname "$(realpath "$0")")/../common.sh"

SERVER_COUNT=5 # as in the scenarios of this directory
FIRST_PORT=9500
CHUNK_SIZE=$((64 << 20))
CHUNK_HEADER_SIZE=8192
DAEMON_SETTINGS='
WORKING_USER = root
WORKING_GROUP = root
NICE_LEVEL = 0
DISABLE_OOM_KILLER = 0'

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
REPLICATIONS_DELAY_INIT = 0
CHUNKS_LOOP_MIN_TIME = 60
CHUNKS_WRITE_REP_LIMIT = 20,10,10,20
CHUNKS_READ_REP_LIMIT = 20,10,10,20
EOF
  mfsmaster -c "$WORK/master.cfg" start

  for ((number = 0; number < SERVER_COUNT; number++)); do
    create_disk "$number" 2G
    mkdir "$WORK/chunkserver$number"
    echo "$WORK/disk$number" >"$WORK/hdd$number.cfg"
    cat >"$WORK/chunkserver$number.cfg" <<EOF
$DAEMON_SETTINGS
DATA_PATH = $WORK/chunkserver$number
HDD_CONF_FILENAME = $WORK/hdd$number.cfg
MASTER_HOST = $ADDRESS
CSSERV_LISTEN_PORT = $((FIRST_PORT + number))
HDD_FSYNC_BEFORE_CLOSE = ${HDD_FSYNC_BEFORE_CLOSE:-1}
EOF
    hook_restart "$number"
  done

  for mount_point in A B; do
    mfsmount "$WORK/$mount_point" -H "$ADDRESS" -o mfsnice=0,mfsallowoomkiller \
      -o mfscachemode=DIRECT,mfsattrcacheto=0,mfsdirentrycacheto=0 \
      -o "mfsioretries=${IO_RETRIES:-30}"
  done
  mfssetgoal 3 "$WORK/A"
  mfssettrashtime 0 "$WORK/A"
  wait_until has_all_disks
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
  wait_until is_connected_to_master "$1"
}

hook_wipe() { find "$WORK/disk$1" -mindepth 1 -delete; }

# The master evens out the disks' usage, so a large file on one disk moves chunks away from it.
command_rebalance() {
  rm -f "$WORK"/disk*/imbalance
  ! mountpoint -q "$WORK/disk$1" || fallocate --length 128M "$WORK/disk$1/imbalance"
}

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
