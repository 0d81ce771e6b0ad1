#!/usr/bin/env bash
# Runs stamphunt against a throwaway replica-3 GlusterFS volume. See docs/real-stores.md.
#
#   sudo examples/gluster/tutorial.sh DIRECTORY [STEP]...
#
# Steps: healthy, changed-byte, lost-heal, erased-markers, full-bricks. The default is all of them.
# Each gets a new volume, and leaves its files in DIRECTORY/STEP. The script exits with 0 if every
# step had the expected verdict. It needs the packages glusterfs-server, xfsprogs and attr.
set -euo pipefail

EXAMPLE=$(dirname "$(realpath "$0")")
STAMPHUNT=${STAMPHUNT:-$(command -v stamphunt || realpath "$EXAMPLE/../../.venv/bin/stamphunt")}
ALL_STEPS=(healthy changed-byte lost-heal erased-markers full-bricks)

# write_scenario DURATION: standard input supplies the faults.
write_scenario() {
  cat >"$WORK/scenario.toml" <<EOF
duration = "$1"

[target]
adapter = "gluster"
mounts = ["$WORK/A", "$WORK/B"]

[contract]
heal_window = "15s"

[workload]
client_count = 4
file_count = 4
file_size = "8MiB"
block_writes_per_second = 200
operation_timeout = "5s"

$(cat)
EOF
}

# Brick 0 is down until the load has ended, so that it misses writes that nothing overwrites.
write_outage_scenario() {
  write_scenario 6s <<EOF
[[faults]]
at = "2s"
action = "kill"
nodes = [0]
duration = "6s"
EOF
}

# expect_exit_code CODE ARGUMENT...: 0 is pass, 1 is fail.
expect_exit_code() {
  local expected=$1 actual=0
  shift
  echo "\$ stamphunt $*"
  "$STAMPHUNT" "$@" || actual=$?
  if ((actual != expected)); then
    echo "expected exit code $expected, got $actual" >&2
    exit 1
  fi
}

run_scenario() {
  expect_exit_code "$1" run "$WORK/scenario.toml" --host-config "$WORK/hooks.toml" \
    --output-directory "$WORK/run"
}

# Keep the bricks' files, which are no longer mounted when the step ends, for `cmp`.
save_replicas() {
  for index in 0 1 2; do
    cp -r --sparse=always "$WORK/disk$index"/brick/stamphunt-* "$WORK/replica$index"
  done
}

run_healthy() {
  write_scenario 16s <<EOF
[[faults]]
at = "2s"
action = "kill"
nodes = [0]
duration = "2s"

[[faults]]
at = "12s"
action = "kill"
nodes = [1]
duration = "2s"
EOF
  run_scenario 0
}

run_changed_byte() {
  write_scenario 3s </dev/null
  run_scenario 0
  echo "Inverting byte 100 of block 7 of file f2 on brick 1"
  local file=("$WORK"/disk1/brick/stamphunt-*/f2) offset=$((7 * 4096 + 100)) byte
  byte=$(od -An -tu1 -j "$offset" -N 1 "${file[0]}")
  printf "\\x$(printf %02x $((byte ^ 255)))" |
    dd of="${file[0]}" bs=1 seek="$offset" conv=notrunc,fsync status=none
  expect_exit_code 1 verify "$WORK/run"
}

run_lost_heal() {
  gluster volume heal v disable
  write_outage_scenario
  run_scenario 1
  save_replicas
}

run_erased_markers() {
  gluster volume heal v disable
  # Before the brick restarts, erase what GlusterFS knows about the writes that it missed.
  # The last table of the file is [servers.0].
  cat >>"$WORK/hooks.toml" <<'EOF'
restart = ["bash", "-ec", """
  . ./volume.sh
  erase_pending_markers 0
  gluster volume start v force
  wait_for_brick 0
  gluster volume heal v enable
"""]
EOF
  write_outage_scenario
  run_scenario 1
  gluster volume heal v info | tee "$WORK/heal-info.txt"
  save_replicas
}

run_full_bricks() {
  write_scenario 8s <<EOF
[[faults]]
at = "2s"
action = "fill_disk"
nodes = [0, 1]
duration = "4s"
EOF
  run_scenario 1
}

run_step() {
  . "$EXAMPLE/volume.sh"
  start_volume
  cp "$EXAMPLE"/{hooks.toml,volume.sh} "$WORK"
  for index in 2 1 0; do
    printf '\n[servers.%d]\nfill_file_system = "%s"\n' "$index" "$WORK/disk$index"
  done >>"$WORK/hooks.toml"
  "run_${1//-/_}"
}

if [[ ${1:-} == --in-namespaces ]]; then
  run_step "$2"
  exit
fi
if (($# == 0 || EUID != 0)); then
  echo "usage: sudo $0 DIRECTORY [STEP]...   (steps: ${ALL_STEPS[*]})" >&2
  exit 2
fi
directory=$(realpath -m "$1")
shift
(($#)) || set -- "${ALL_STEPS[@]}"
for step; do
  if [[ " ${ALL_STEPS[*]} " != *" $step "* || -e $directory/$step ]]; then
    echo "$step must be one of: ${ALL_STEPS[*]}; and $directory/$step must not exist" >&2
    exit 2
  fi
  printf '\n=== %s ===\n' "$step"
  mkdir -p "$directory/$step"
  WORK=$directory/$step STAMPHUNT=$STAMPHUNT \
    unshare --net --uts --mount --pid --fork --mount-proc --kill-child \
    bash "$EXAMPLE/tutorial.sh" --in-namespaces "$step"
  rm "$directory/$step"/disk*.img
done
