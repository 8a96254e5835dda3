# shellcheck shell=bash
# Java's own handlers crash it if a signal comes while it starts. So it gets none, and the signals
# stay blocked for the program to find (Signals.java).

# Sets holder, the words that go before the java command, and adds to jvm_flags.
# shellcheck disable=SC2034 # The caller reads it.
hold_signals() {
  local signal blocked=QUIT ignored
  # Those that are ignored, as under nohup, must stay so.
  ignored=$(trap -p)
  for signal in HUP INT TERM; do
    [[ $ignored == *$signal* ]] || blocked+=,$signal
  done
  holder=()
  # Before coreutils 8.31 nothing can be blocked. A signal then ends the process at once.
  if env "--block-signal=$blocked" true 2>/dev/null; then
    holder=(env "--block-signal=$blocked")
    jvm_flags+=(-Xrs)
  fi
}
