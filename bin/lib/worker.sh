# shellcheck shell=bash
# Finds this user's worker. See docs/workers.md.

# The commands that take all they need from their Invocation.
HANDED_OVER='load|encode|decode|mark|export|bitmap|count|versions|verify|import|backup'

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
# --memory sizes a process of its own.
find_idle_worker() {
  [[ ${1:-} =~ ^($HANDED_OVER)$ && -z ${PERMACODE_LOCAL:-} && ! " $* " =~ \ --(local|memory)[\ =] ]] || return
  name_sockets "$@"
  [[ -O ${socket_prefix%/*} && ! -L ${socket_prefix%/*} ]] || return
  local idle
  for idle in "$socket_prefix".*.idle; do
    socket=${idle%.idle}.socket offer=${idle%.idle}.offer-$$
    if [[ -S $socket && -O $socket ]] && { true >"$offer"; } 2>/dev/null; then
      return 0
    fi
  done
  return 1
}
