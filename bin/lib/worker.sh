# shellcheck shell=bash
# Finds this user's worker. See docs/workers.md.

# The commands that take all they need from their Invocation.
HANDED_OVER='load|encode|decode|mark|export|bitmap|count|versions|verify|import|backup|restore'

# Large loads end sooner one after another in the worker than side by side from cold. So they wait
# for a command that may yet prove brief, but not for a backfill. See journal/overlap.md.
BRIEF_COMMAND_SECONDS=3
LONGEST_WAIT_SECONDS=30

# The front only carries a command's streams and signals.
# shellcheck disable=SC2034 # The caller reads it.
FRONT_FLAGS=(
  -XX:+UseSerialGC -Xmx64m -XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:+DisableAttachMechanism
  -XX:+DisplayVMOutputToStderr -Xlog:disable --enable-native-access=ALL-UNNAMED
  -XX:+UnlockDiagnosticVMOptions -XX:ArchiveRelocationMode=0 -XX:-AOTReplayTraining
  # Otherwise every jar is opened, in search of another.
  -Djava.nio.channels.spi.SelectorProvider=sun.nio.ch.EPollSelectorProvider
)

# Sets socket_prefix, which starts the names of the sockets of the workers for a command's cluster.
# They are in /tmp, since a job under cron has other variables than the shell that started them.
name_sockets() {
  local argument previous='' cluster=${PERMACODE_CLUSTER:-}
  for argument; do
    if [[ $previous == --cluster || $argument == --cluster=* ]]; then
      cluster=${argument#--cluster=}
    fi
    previous=$argument
  done
  cluster=${cluster%%,*}
  # A socket's whole path must fit in 107 bytes.
  ((${#cluster} <= 60)) || cluster=${cluster:0:50}${cluster: -10}
  socket_prefix=/tmp/permacode-$EUID/${cluster//[^A-Za-z0-9.]/-}
}

# Sets socket and leaves an offer beside it, or fails if the command is to do its own work.
# --memory sizes a process of its own, and --follow would never give the worker back.
find_idle_worker() {
  [[ ${1:-} =~ ^($HANDED_OVER)$ && -z ${PERMACODE_LOCAL:-} && ! " $* " =~ \ --(local|memory|follow)[\ =] ]] || return
  name_sockets "$@"
  [[ -O ${socket_prefix%/*} && ! -L ${socket_prefix%/*} ]] || return
  local worth_waiting
  until offer_to_idle_worker "$@" 7<"${socket_prefix%/*}"; do
    [[ -n ${worth_waiting:-} ]] && ((SECONDS < LONGEST_WAIT_SECONDS)) && sleep 0.05 || return
  done
}

# If it fails, it sets worth_waiting to whether to try again.
offer_to_idle_worker() {
  local stem
  worth_waiting=
  # The folder's lock only keeps two launchers from offering at once, which would start one cold.
  flock --wait 0.5 7 2>/dev/null || true
  for socket in "$socket_prefix".*.socket; do
    stem=${socket%.socket} offer=${socket%.socket}.offer-$$
    if [[ $1 == load ]] && was_just_taken "$stem" && is_large_and_alone "$@"; then
      worth_waiting=yes
    elif [[ -e $stem.idle && -S $socket && -O $socket ]] && { true >"$offer"; } 2>/dev/null; then
      return 0
    fi
  done
  return 1
}

# In this order, since the worker deletes an offer just before it shows that it is busy.
was_just_taken() {
  [[ -n $(find "$1".offer-* "$1.busy" -newerct "$BRIEF_COMMAND_SECONDS seconds ago" 2>/dev/null) ]]
}

# A small load loses little by a cold start, and a part could be waiting for one that waits for it.
# shellcheck disable=SC2154 # measure_input sets input_mib.
is_large_and_alone() {
  [[ ! " $* " =~ \ --(part|on-workers)[\ =] ]] && measure_input "${@:3}" && ((input_mib >= SHORT_LOAD_MIB))
}
