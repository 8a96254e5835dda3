# The gateway

The aim: load, encode and decode from any language, with stock clients, at half of the Java client's bulk rate or more.

## When a load commits

The obvious rule, "commit when the client ends its stream", is wrong. When a Python program raises between two batches, leaving its
`with writer:` block ends the stream just as a finished program does. Half an hour of rows would be committed, for ever, under the hour's
id, and the rerun would then be refused. `test_an_exception_closes_the_writer` shows that clean end arriving.

So a load needs the metadata message `commit` and then the end. A row count in the request would also work, but a program that streams
doesn't know it. The price is one more line in every client; the error for leaving it out quotes that line.

## Nothing is answered before the end

pyarrow's usual pattern writes a whole table and then reads. A server that answers batch by batch fills the network's buffers and
deadlocks with it, or else must buffer its answers. Loads can't answer early anyway, and the bulk encoder is quick because it
deduplicates the whole input. So decode works the same way: it spools the codes, 8 bytes a row, which are smaller than the answer.
A client that waits for an answer to each batch gets a timeout that names `done_writing`.

A decode's answer has no size that can be known beforehand: 32,768 codes may be 1 MB or 2 GB. Guessing from earlier batches fails on the
first long value. `Snapshot.decodeWithin` gives up past 16 MiB, and the gateway halves the batch.

## gRPC and FlatBuffers, without Arrow's Java server

The plan was `FlightServer` from flight-core 19.0.0. Reading its source changed that; it was not built and timed.

- `FlightStream.next` loads a dictionary batch without looking at `isDelta`, so a delta replaces the entries. Rows would silently stand
  for other strings.
- On a cancel, gRPC's thread closes the stream and frees the batch that the handler may be reading. After that `next` returns false if
  its queue is empty, which is also how a finished stream looks.
- Each body is copied to the heap, then off it, and we would copy it back.

The gateway uses flight-core's generated messages on grpc-netty, and reads its one column in place. That takes about 500 lines of Arrow
layout, in which every access is a bounds-checked `ByteBuffer`. It is checked against pyarrow for each type, against the command line's
Parquet reader for equal codes, and with 20,000 damaged streams. What it gives up: compressed batches, tables of several columns, and
every Flight method but `DoExchange`.

One surprise: gRPC explains a message that is too large only if no response headers have been sent. Otherwise the client sees
`RST_STREAM with error code 8`. Forgetting `max_chunksize` is the likeliest mistake, so the headers wait for the first answer.

## Checks don't wait behind calls

JSON calls first ran on a pool of `--calls` threads. With the cluster down, each holds its thread for the whole timeout, so a `/health` on
that pool would have had the gateway restarted just when that can't help. These were weighed, and not timed:

| Option | |
|---|---|
| More threads, and a turn taken in the handler | Each waiting call would hold a body of up to 1 MiB, so few could wait |
| Hand POSTs to a second pool | The JDK's server cleans up after a failed answer only on the thread that it started |
| **A virtual thread for each request, and a turn taken before the body is read** | Chosen. Both ports now share one `Turns` class and one refusal |

`/ready` asks only for a leader. If it followed "loads can commit", one short shard would take every gateway out of its load balancer,
and pinned reads with them.

## Speed

The measure is `bin/bench gateway`: 16.6 million UUIDs, 660 MB, against a warm Java client on 32 cores. The machine was shared, with load
averages of 20 to 120, so bottlenecks were found from each thread's processor time, which noise changes less. Those times are for 16
million rows, taken ad hoc and not alternately.

The first run gave 0.39, 0.56 and 0.64 of the Java client's rate for load, encode and decode. Hashing and packing were already spread over
16 lanes. What remained was three serial stages: Python's writer (0.25 s), gRPC's network thread (0.37 s) and the call's thread (0.35 s).

| Change | Effect |
|---|---|
| The writer's JVM flags, with a heap that starts large | Collection in the first call: 3.2 core-s to none |
| Copy adjacent strings at once | Call's thread: 0.38 to 0.31 s. Less than hoped: the offsets still take a loop |
| Write answers straight into gRPC's buffers | Call's thread in decode: 0.45 to 0.38 s |
| A window of 8 MB | No better: network thread 0.41 to 0.46 s. gRPC's allocator was freeing and zeroing its chunks |
| That window with Netty's default allocator | Network thread 0.30 s; the whole write 0.48 to 0.28 s, close to Python's own time |
| Check and spool a decode's codes in the lanes | Reading the codes: 0.17 to 0.14 s, within the noise |
| BoringSSL for the JDK's TLS | One stream: load 1.96 to 1.10 s, encode 1.46 to 1.01 s. The first run had a busier machine, and the older allocator |

Shares of the Java client's rate in every run of the benchmark at this size:

| Code | Streams | Load average | Load | Encode | Decode |
|---|---|---|---|---|---|
| First | 1 | 70 | 0.39 | 0.56 | 0.64 |
| 2.5 GB a call, before the allocator | 1 | 43-75 | 0.46 | 0.49 | 0.51 |
| The same | 4 | 73-109 | 0.47 | 0.45 | 0.71 |
| The same, the JDK's TLS | 1 | 51-89 | 0.26 | 0.23 | 0.45 |
| Final | 1 | 68-124 | 0.34 | 0.47 | 0.57 |
| Final | 1 | 24-28 | 0.50 | 0.44 | 0.66 |
| Final | 4 | 28-55 | 0.60 | 0.64 | 1.04 |
| Final, TLS | 1 | 33-43 | 0.32 | 0.26 | 0.34 |
| Final, TLS | 4 | 21-24 | 0.54 | 0.53 | 0.63 |
| Final (116536d) | 1 | idle | 0.48 | 0.55 | 0.91 |
| Final (ecf0b99) | 1 | idle | 0.48 | 0.46 | 1.10 |
| The same | 4 | idle | 0.60 | 0.58 | 1.04 |
| The same, TLS | 1 | idle | 0.30 | 0.47 | 0.73 |
| The same, TLS | 4 | idle | 0.49 | 0.50 | 0.97 |

An idle machine was expected to close the gap. It made Flight a quarter to two fifths quicker on one stream, but the Java client gained too.
The Java client's encode ranged from 0.18 to 0.31 s between runs, which moves that share more than anything in the gateway does.

Four streams meet the aim without TLS, and sit on it with TLS. One stream just misses it for load, falls on either side for encode, and misses
both with TLS. There Python's own thread needed 0.50 s on the busy machine to send the rows, twice the Java client's whole encode, so no
server could do much better.
Without TLS, pyarrow's own server took about 0.5 s to send
what a decode answers, against 0.7 s here.

Not tried: looking rows up while later ones are still arriving. It could hide at most the 0.1 to 0.2 s between the last row and the first
code.

## One call on several connections

The Python package was to reach 60% of the Java client's rate on one TLS stream. These are its shares on a quiet 32-core EPYC (family 25), for 16.6 million UUIDs.
Each is from one run of [the page's command](../docs/gateway.md#speed), which alternates the two clients three times. The rows are from two machines of that kind.

| | Load | Encode | Decode |
|---|---|---|---|
| One stream (fa284aab) | 0.26, 0.32, 0.31 | 0.24, 0.21, 0.21 | 0.45, 0.41, 0.44 |
| Four streams | 0.53, 0.60, 0.48 | 0.29, 0.34, 0.32 | 0.64, 0.57, 0.61 |

On the second machine, today's code with `--streams 1` took 1.90 and 1.59 s to load, 1.42 and 1.46 to encode, and 3.36 and 2.79 to decode, against 0.92, 0.63 and 1.17 with four.
A time limit ended that run after two turns, and two of its Java decodes took about 3 s for no known reason, so its decodes are doubtful.

**The floor.** `bench/flight_floor.py` moves the same bytes on one TLS stream to a pyarrow server that does nothing. After the first call, an encode's took 0.94 to 1.08 s and a decode's 1.32 to 1.41.
The target allows 0.76 s for a load, 0.34 for an encode and 1.2 for a decode. Python's own thread alone needs 0.64 s, so no server can meet it for an encode on one stream.

| Option | |
|---|---|
| Parts of a load, and separate reads (what `--streams` was [before](#speed)) | Parts wait for each other, so they stall beyond `--calls`. Rows' indexes, the share of invalid rows and "the newest version" would each hold for one part |
| Further streams that come first, and wait for their call | They would hold messages without a turn |
| **Tickets** | Chosen. It stays one call, with one turn, load, snapshot and outcome |

1. The request has `"streams": N`. Once the call has its turn, the gateway sends N - 1 tickets as one metadata message, with spaces between.
2. The client opens a `DoExchange` for each, with the header `permacode-ticket` and the same credential, and reads one metadata message. If that fails, as when a balancer picks another gateway, the package starts again on one stream.
3. Each stream has the schema, every Nth batch, and for a load `commit`. So a client that loses one commits nothing.
4. The answer comes in the same way, and all streams must be read at once. All end with one status.

That left the call's own thread, which spent half of its time on the rows' offsets. Copying them at once took it from 0.35-0.41 to 0.17-0.24 core-s (four calls each, on 4 busy cores).

An encode still misses by half, and was not profiled on 32 cores. On 4, Python takes about 0.9 core-s and the gateway's network threads 0.8, each over four threads, beside that one thread.
Each of those is as long as Java's whole encode, and nothing is looked up until the rows have come. Next: more streams, which need a smaller limit on a message, and copying in the lanes.

A surprise: pyarrow's `read_all` raises `KeyboardInterrupt` in the main thread when its stream is cancelled. The package reads batch by batch.

## Where the time goes on one stream

The miss needs many cores. With everything on 3 busy cores (EPYC family 26, 76680ac4), the page's command with `--streams 1` and less memory gave shares of 0.67, 0.70 and 0.78, in one run of three turns.
Java's work spreads over more cores, and one connection's does not.

These are core-seconds for 16.6 million UUIDs, 800 MB on the wire, on those 3 cores. Only 1,000 are distinct, so that the nodes hardly count. Every answer was checked.

| | Encode | Decode |
|---|---|---|
| Python's own thread; its gRPC threads | 0.45; 0.33 | 0.57; 0.75 |
| The gateway's network thread; the call's thread | 0.53; 0.25 | 0.63; 0.27 |
| `bench/flight_floor.py`, in seconds | 0.71 to 1.00 | 0.78 to 1.05 |

TLS was a wrong guess. In `perf` of the whole Python process, with more distinct strings, libcrypto has 6 to 8% and the kernel 57 to 62%: page faults, wake-ups and the socket.
A decode faulted in 1 GB to keep 0.66, because glibc trims gRPC's freed buffers.

| Option | Medians of turns, at load averages of 20 to 90 | |
|---|---|---|
| **Free one block of 30 MiB, after which glibc trims less** (008276ac) | Decode, nine calls each: 1.60 to 1.48 s (worst 2.52 to 1.79), and 248,000 faults to 143,000. With PyPI's pyarrow 25 for conda's 23: 1.63 to 1.42 (2.05 to 1.67). Encode: 1.06 to 1.05, and 1.06 to 0.97 | Kept |
| Answer with 32-bit codes, and widen them in Python (eb77d562) | Encode, in three series: 1.09 to 0.99 s, 1.05 to 1.09, 0.97 to 0.92 | Removed: see below |
| Copy each answered batch into Arrow's pool (16f02f66) | Decode 1.45 to 1.34 s alone, but 1.50 to 1.65 on top of the first row | Removed |
| Socket writes of 1 MiB in the gateway (16f02f66) | Half the context switches in Python. Decode 1.45 to 1.77 s, and with PyPI's 1.83 to 1.73 | Removed |
| Send each distinct value once | `dictionary_encode`, with 2 million distinct, takes 5 core-s for the strings and over 1 for the codes, and `take` 1.3 | Dearer than sending them |
| Batches of 0.27 to 4 MB; gRPC's window, frame, read and write sizes | Within the noise or worse, mostly in three calls each | |

The first two rows together were then timed against 76680ac4 on a quiet 32-core EPYC (family 25), in turns, with the page's command. These are each run's median seconds, and the worst turn.

| | Load | Encode | Decode |
|---|---|---|---|
| One stream, before | 1.56, 1.48, 1.60 (1.70) | 1.32, 1.18, 1.22 (1.94) | 4.76, 1.87, 1.95 (4.98) |
| After | 1.43, 1.31, 1.33 (1.50) | 1.17, 1.07, 1.18 (1.20) | 1.45, 1.55, 1.53 (1.84) |
| Share of Java's rate, before | 0.27, 0.31, 0.30 | 0.18, 0.20, 0.24 | 0.18, 0.45, 0.44 |
| After | 0.32, 0.37, 0.36 | 0.20, 0.20, 0.23 | 0.56, 0.48, 0.50 |
| Four streams, before | 0.85 (0.95) | 0.65 (0.68) | 1.10 (1.16) |
| After | 0.83, 0.90, 0.92 (0.99) | 0.62, 0.62, 0.68 (0.78) | 1.07, 1.09, 1.19 (1.23) |

A decode answers with no codes, so its gain is the first row's. The gains of load and encode were not split between the two. Narrow codes may well have a part in them,
but they add a field to the protocol, and the default of four streams gains nothing.

The target stays missed. It allows an encode about 0.4 s, which is 2 GB/s through one connection, and pyarrow moves at most 1.1 to a server that does nothing.

A time limit cut off two runs on four streams, and all on a small input. On the 3 cores, one run of 415,000 rows with both changes gave shares of 0.84, 0.80 and 1.11.

Not tried: Netty copies HTTP/2 frames that straddle TLS records (`expandCumulation`), the commonest stack of the gateway's network thread in an encode. Only gRPC's internal API reaches that, and Python is the slower end.

## JSON calls of 20,000 rows

They were once seen to cost 15 times Flight's core-seconds. These are nanoseconds of the gateway's processor time a row, for 2 million UUIDs in the last three of seven rounds, taken in turns on four cores of a busy machine. Every answer was checked.

| | Encode | Decode | The nodes' encode; decode |
|---|---|---|---|
| Flight, one call | 165, 176, 161 | 206, 200, 174 | 137; 589 |
| Flight, calls of 20,000 | 441, 462, 468 | 326, 356, 298 | 856; 812 |
| JSON as a tree | 588, 590, 536 | 594, 611, 520 | 848; 852 |
| **JSON as a stream** | 529, 459, 465 | 500, 552, 494 | 823; 855 |

So most of the gap is the size of the call, not its format. A ratio like 15 appeared only in a gateway's first hundred JSON calls, at 2,700, while it compiles. The tree was a wrong guess: it had 60% of the samples, and removing it gained a sixth.
`bin/bench gateway --small-rows 20000` prints the gateway's time for each call. On the quiet 32 cores, with TLS at fa284aab, three runs' medians were:

| JSON; Flight | Load | Encode | Decode |
|---|---|---|---|
| The caller's ms | 66, 73, 67; 55, 65, 57 | 28.5, 27.5, 26; 22.1, 25.7, 21.3 | 26.2, 26, 23.5; 16.3, 20.2, 16.8 |
| The gateway's core-ms | 37.6, 39, 29; 25.5, 28.4, 27.5 | 19.6, 20, 17.9; 15.6, 18.6, 14.6 | 22.1, 20.8, 22.8; 9.9, 12, 11.4 |
