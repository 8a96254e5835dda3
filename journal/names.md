# Nodes that go by names

## The problem

Under Kubernetes a node keeps its name and changes its IP address. With a hosts file of their own, real processes showed three faults.

| What happened | Before | After |
|---|---|---|
| Two followers restart, each at the other's address | No leader, until the third voter was restarted | Loads commit after 2 to 4 s, in 6 runs of 6 |
| One name stands for three nodes, and the first is down | Commands fail | They work |
| A node returns at a new address | About 30 s, which is how long Java keeps an answer | 2 s |

In the first, the leader dialled from Java's cache, reached a healthy node under each name, and kept those connections for ever. Every request was rightly
refused as meant for another node (R10), and nothing told the transport.

## The wrong node

| Option | Why not |
|---|---|
| Callers tell the transport when a reply says "wrong node" | Four places would have to: calls, both kinds of relay, and the log. And the log's surveys name no addressee, so nobody refuses them. |
| Look every connection's name up again every few seconds | 250 nodes would make thousands of lookups a second for nothing, and a flapping record would close sound connections. |
| Refuse a node whose own name is not the one dialled | `localhost`, aliases and a service's name are all legitimate. |
| **Ask the node its name. If it is another, use the connection for only 2 s** | Chosen |

It is all in the transport. A connection to the node of that name is never looked up again, and one to an IP address never asks. A connection under an
alias costs a new dial every 2 or 3 s while it is in use. That is only a client's traffic with the catalog, since nodes are called by their own names.

## Several addresses

They take turns, unless one has proved to be the node of that name. So a frozen node, or a stranger, is left behind by the next dial. Netty closes a channel whose connect
fails, and calls are queued on that channel by then. Rather than move them to another, the thread that looks the name up first opens and closes a plain socket to find an
address that accepts. That doubles the connects, but only for names with several addresses.

Taking turns would have broken large replies, which are claimed over a second connection: that could reach another node. Claims now go to the IP address that gave the ticket.

## An address that has fallen silent

After all nodes had restarted at new addresses, callers spent 2.5 s on connections to the old ones, which swallowed their packets. Shortening the timeout would also fail peers that are only busy.
So until a peer has told its name, the transport looks that name up again every 250 ms, and gives the connection up if the name no longer stands for its address.

## Java's cache

`networkaddress.cache.ttl` is one setting for the whole JVM, and is read once. The command's own processes set it, and the negative one, to a second. They set the security
properties, since the JDK's `java.security` gives the negative one a value, which wins over `-Dsun.net.inetaddr.negative.ttl`.

The library sets nothing. Inside Spark it would change lookups for HDFS and S3 too, and would mostly come too late to have any effect. A resolver of its own, such as Netty's,
would avoid the cache, but also the system's name service switch. A client can afford 30 s, since it goes to another replica meanwhile.
