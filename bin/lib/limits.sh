# shellcheck shell=bash
# The cores and the memory that the JVM will find that it has, which in a container are not the host's.

CONTROL_GROUPS=/sys/fs/cgroup

# Sets groups to the folders of this process's control group for controller $1, and of those above it.
find_control_groups() {
  local controllers path top=$CONTROL_GROUPS own=''
  while IFS=: read -r _ controllers path; do
    if [[ ,$controllers, == *,$1,* ]]; then
      top=$CONTROL_GROUPS/$1 own=$path
      break
    elif [[ -z $controllers ]]; then
      own=$path
    fi
  done </proc/self/cgroup
  groups=("$top")
  while [[ $own == /?* ]]; do
    groups+=("$top$own")
    own=${own%/*}
  done
}

# Sets usable_cores.
count_usable_cores() {
  local groups group quota period
  # nproc obeys these two, which the JVM does not.
  usable_cores=$(OMP_NUM_THREADS='' OMP_THREAD_LIMIT='' nproc)
  find_control_groups cpu
  for group in "${groups[@]}"; do
    if [[ -r $group/cpu.max ]]; then
      read -r quota period <"$group/cpu.max"
    elif [[ -r $group/cpu.cfs_quota_us ]]; then
      read -r quota <"$group/cpu.cfs_quota_us" && read -r period <"$group/cpu.cfs_period_us"
    fi
    if [[ ${quota:-} =~ ^[0-9]+$ ]] && ((quota < usable_cores * period)); then
      usable_cores=$(((quota + period - 1) / period))
    fi
  done
}

# Sets usable_mib.
count_usable_memory() {
  local groups group file kib bytes
  read -r _ kib _ </proc/meminfo
  usable_mib=$((kib >> 10))
  find_control_groups memory
  for group in "${groups[@]}"; do
    for file in "$group/memory.max" "$group/memory.limit_in_bytes"; do
      if [[ -r $file ]] && read -r bytes <"$file" && [[ $bytes != max ]] && ((bytes >> 20 < usable_mib)); then
        usable_mib=$((bytes >> 20))
      fi
    done
  done
}
