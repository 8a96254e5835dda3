# Security

## The problem

User ids are personal data, and a load can't be undone. Ports were open to anyone who could reach them, and a node's one port carries
clients' requests, copies between nodes and the catalog's Raft messages. Browsers, curl, Prometheus, pyarrow and Spark executors all
have to get in too.

## One mechanism

| Option | |
|---|---|
| TLS for servers, tokens for clients | Two secrets to hand out, and nodes need certificates anyway. A token reaches whatever answers. Not built. |
| Mutual TLS, the role in the certificate | Every stock client has it, and a node checks it without asking the catalog. Chosen. |

A credential is one file, so that there is one option to give and one byte array to send to executors. curl, Prometheus and pyarrow all
take that same file as key, certificate and authority.

Permacode's clients check that a server has the role `node`, and not its host name. Nodes trust one another fully, so a name would add
nothing, and would tie certificates to addresses. Only a node's certificate has the purpose `serverAuth`, which other TLS libraries check.

`Permissions` is one switch without a default, so a new request doesn't compile until it has a role. Relays brought requests that carry
others. A relay passes `Forward` on as a node, so it needs the role of what it carries.

## Withdrawing

| Option | |
|---|---|
| Short lives only | Needs a service that renews. A cluster that stops when it fails is worse than the leak. |
| A new authority | Every client changes for one lost reader. Kept for a lost authority. |
| A list in the catalog | Takes effect at once. But it changes the stored format, Raft's own connections would depend on Raft, and clients would learn of a bad node from nodes. |
| A signed list inside the credential | No second file or option, and gateways, HTTP ports and clients get it alike. Takes a restart. Chosen. |

Only the last was built.

The first release found its blocks with a pattern, so a list without its last line was just text between blocks, and the withdrawn
credential loaded. Nor was the signature checked, so a flipped bit in a serial number did the same. Now a marker with no partner, a list
that doesn't parse and a signature that isn't the authority's each refuse the file. The tests cut the list at every character and flip a
bit in every byte.

A list that is gone whole still looks like none. Writing it first in the file would make every cut destroy the key or a certificate too,
and curl and pyarrow both took such a file. But pyarrow 23.0.1 then died of a corrupt heap in 2 runs of 17, and in none of 17 with the
usual order. The cause was not traced, and appending `withdrawn.crl` has the same gap anyway, so the order stays.
A later trial had no crash in 50 runs of each order, half of them with failed handshakes too.

The docs had said to give clients the list, on the guess that OpenSSL and gRPC would read it from the PEM. Against a gateway started on
a withdrawn credential, curl 7.88.1 with `--cacert read.pem` got 200, and pyarrow connected. With `--crlfile`, naming either
`withdrawn.crl` or the credential, curl said "certificate revoked", and still accepted a gateway in good standing.

## Saying why

A failed handshake tells a client little, and TLS 1.3 reports a refused client only after that client has begun to send. So the node
finishes the handshake with any current certificate of its authority, and refuses a withdrawn one with a frame that holds a sentence. It
sends the same frame in plain text to a caller that doesn't start with TLS. It then discards input for 2 s, since closing at once could
reset the connection and lose the sentence. The caller keeps a refusal for 2 s, so a retry loop costs few handshakes. A client gives up
once every address has been tried and none has let it in; one node with a bad credential is only a node that is down.

Scanning real logs, status and `toString` for values, seeds and keys is a test. Writing it turned up one leak: `DictionaryOptions`
printed its seed.

## The cost

All on a 32-core Xeon with a load average of 20 to 80 from other work, so core-seconds say more than seconds.

The guess was that the cipher would be the cost. For a command that lives a second or two, it was the start. A whole `load` of 1,000 rows
into one node, medians of 9 in turn, as seconds and core-seconds:

| | Plain | BoringSSL | JDK |
|---|---|---|---|
| At first | 0.48, 1.25 | 0.85, 2.50 | 0.90, 2.66 |
| With TLS's classes in the JVM's cache | 0.76, 1.26 | 0.99, 2.23 | 1.10, 2.37 |
| With no key store, and an RSA authority | 0.58, 1.35 | 0.70, 1.62 | 0.82, 2.20 |

1. 1,007 classes came from outside the cache. Caching them gained less than expected. The JVM loads all that a cache holds, so they went
   into caches of their own (`warm-up --tls`). A plain load touches no class of TLS.
2. A profile then showed two equal costs. Netty puts a key into a PKCS#12 store, which encrypts it with PBKDF2, and takes it out again.
   `SoleKey` avoids the store.
3. The other was the JDK building its tables for P-256, to check one signature of the authority. The authority's key is now RSA, which
   needs no tables. Credentials' keys stay P-256, and BoringSSL does that arithmetic. `credential init` takes 1.6 s.

`bin/bench hourly --scale 0.2 --dictionary 10000000 --hours 3 --node-memory 3g [--tls]`, in turn. Each cell is a run's median hour, in
seconds and core-seconds, and its worst hour. The JDK's engine is `PERMACODE_JAVA_OPTS=-Dio.netty.handler.ssl.noOpenSsl=true`; it ran on
caches trained with BoringSSL, which counts somewhat against it.

| Run | Plain | BoringSSL | JDK |
|---|---|---|---|
| 1 | 2.16, 19.2 (3.87) | 1.96, 17.6 (3.35) | 2.03, 21.0 (2.05) |
| 2 | 2.12, 15.7 (2.17) | 1.77, 20.1 (2.19) | 2.55, 22.5 (3.16) |
| 3 | 1.43, 17.0 (1.98) | 1.93, 21.0 (2.21) | 3.37, 23.1 (4.23) |

The writer's median was 11.8, 13.0 and 16.0 core-seconds. BoringSSL was kept for the command. The client library has no native code.

On 60 nodes of 96 MB, a load of 300,000 rows cost the writer 2.2 core-seconds in plain text and 2.9 with TLS (three runs each, not in
turn). A node's anonymous memory rose from 43 to 48 MB idle, with the same threads. Larger clusters were not tried with TLS.

At full size on the idle machine, five hours with TLS took 4.00, 2.68, 2.54, 2.52 and 2.59 s, and 48.5, 51.1, 57.9, 57.3 and 58.2
core-seconds. Five without it, a quarter of an hour earlier, took 2.02 to 2.25 s and 44.9 to 50.0. The first two with TLS waited in their
commit phase, probably for a disk that was still slow from the first load.

Bouncy Castle, which writes the certificates, is 9 MB of jars. Only `credential` and `cluster start --tls` have it on their class path.

## Under faults

`bin/faults record` for 90 s on 10 nodes with TLS and relays (`-Dpermacode.fanOut=3`), with six nodes killed and restarted in turn and nine
faults of writers: 1,824 confirmed loads, 8,048 reads, no violation. `bin/faults run` and the simulator don't use TLS.

## The cost in brief

| Medians | Plain | TLS | TLS on the JDK's engine |
|---|---|---|---|
| The standard hour, seconds (worst hour) | 2.10 (2.25) | 2.59 (4.00) | |
| The same, core-seconds of all processes | 46.7 | 57.3 | |
| A fifth of the standard hour, core-seconds | 17.0 | 20.1 | 22.5 |
| A whole `load` of 1,000 rows, seconds | 0.58 | 0.70 | 0.82 |
| The same, core-seconds | 1.35 | 1.62 | 2.20 |
| An idle small node's own memory, mean of 50 | 43 MB | 48 MB | |

The standard hour is from `bin/bench hourly --tls --build-memory 8g --hours 5`, on an idle 32-core Xeon. Its worst hour was the first,
whose commit waited 1.7 s. The fifth is from `--scale 0.2 --dictionary 10000000 --hours 3 --node-memory 3g`, three times each in turn,
while the machine was busy with other work.


## The audit log

| Question | Options | Choice, and why |
|---|---|---|
| Who writes a line? | The command; the node | The node, by the certificate that it saw. A client can leave out what it likes. |
| Where? | The catalog; the witness; a file of its own; the node's log | The node's log. Reads must go on without a leader or a witness, and operators already collect and rotate logs. The price is that there is no one place to ask. |
| What is a bulk decode? | Requests over some size; every decode, summed | Every decode. Anyone could stay under a size. |
| Gateways and workers ask as nodes | Logs of their own; the caller's name in the request | The name, which only a node's credential may give. All lines are then in one kind of log. |

Messages and rules can quote values, so a line has only a failure's kind, and nothing of a rule. `AuditLinesTest` searches the whole log for its values.
