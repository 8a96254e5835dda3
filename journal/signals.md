# Signals, and the JVM's start

**Problem.** A fault check sent SIGTERM to a writer whose JVM was still starting. It printed `InternalError: Bad level: 3` with a trace, and
exited with 1. The status was true, but a command must end with a sentence, and a node with 0. The JDK installs its handlers in the first phase
of its start. A signal then shuts it down beside the later phases, before any of our code has run.

The wrong guess was that this is rare. We sent SIGTERM to 3,000 loads, 48 at a time, up to 0.4 s after each had become `java`:

| Ending | The JVM's handlers | Signals blocked (chosen) |
|---|---|---|
| `Interrupted.`, status 1 | 1,543 | 3,000 |
| Killed, with no message | 1,224 | 0 |
| `Runtime.exit(143) logging failed` | 203 | 0 |
| The JVM's trace | 30 | 0 |

## Options

| Option | Verdict |
|---|---|
| Let the check accept the JVM's trace | The check is right about what a user sees. |
| Start with the signals ignored, and take them in `main` | One that comes in between is lost, and the node runs on. Not built. |
| Ignored and blocked, which keeps the JVM off them without `-Xrs` | Setting either before the other leaves a moment in which a signal is lost. Children would inherit the ignoring. Not built. |
| A launcher that waits beside the JVM | The process id would be a shell's, so SIGKILL and SIGSTOP would miss the JVM. Not built. |
| **`-Xrs`, with the signals blocked by `env`** | Chosen. Blocking alone is not enough: without `-Xrs` the JVM unblocks them. |

A thread asks `sigpending` every 50 ms. It never takes the signal, so any other thread can ask too, and gets the exact answer. That matters for a
pipe: Ctrl-C ends its writer as well, and the cut input looks whole. The old handlers won that race in 600 of 600 tries, but it was a race.
`/proc/self/status` would tell the same without a native call, but only where the kernel fills in those lines.

## What it costs

A load of 1,000 rows, 25 times in turns, on a busy machine. Most of the difference is the linking of the first native call.

| | Before | After |
|---|---|---|
| One core: median (worst) | 0.41 s (0.46) | 0.45 s (0.51) |
| 28 cores | 0.39 s (0.51) | 0.41 s (0.49) |
| Processor time, on 28 cores | 0.86 s | 0.89 s |

- SIGQUIT no longer prints the threads. `jcmd` does.
- With `-Xrs` the JVM opens its socket for `jcmd` at once, so a SIGKILL leaves an empty `/tmp/.java_pidN`.
- `env` can block signals only from coreutils 8.31. With an older one everything runs, but a signal ends the process at once.
