/*
 * Moving the replicas of one shard among four nodes while loads commit.
 *
 * Each node acts on the newest revision of the topology that it has heard of, and deletes the shard
 * when that doesn't place it there. A proposal may reach the log at any later time, as when its
 * leader was paused. A set of nodes or versions is a bit mask.
 */
mtype = {
  nothing,
  same_epoch,    /* R1  Catalog.commit */
  holders_only,  /* R7  Quorums */
  proof,         /* R9  Mover.replaceHolders */
  proved_head,   /* R9  Catalog.place */
  same_revision, /* R9  Catalog.place; without it, only the epoch must be the same */
  delete_last,   /* R9  Shards.placed */
  newest_join    /* R10 Leader.join */
}
#define RULE(name) (WITHOUT != name)

#ifndef REVISIONS
#define REVISIONS 4
#endif
#define VERSIONS 2

#define HAS(set, member) ((set >> (member)) & 1)
#define COUNT(nodes) (HAS(nodes, 0) + HAS(nodes, 1) + HAS(nodes, 2) + HAS(nodes, 3))
#define THROUGH(version) ((1 << version) - 1)
#define WHOLE(node, version) ((disk[node] & THROUGH(version)) == THROUGH(version))

/* A move hands the leaving node's replica to the one node that has none. */
typedef Layout { byte epoch; byte holders = 7; byte leaving }
Layout layout[REVISIONS + 1];
byte revision;
byte head;
#define NOW layout[revision]
#define PLACED(node, at) \
  (HAS(layout[at].holders, node) -> (!HAS(layout[at].leaving, node) || RULE(delete_last)) : layout[at].leaving != 0)

byte heard[4];
byte disk[4];                   /* bit v - 1: version v's segment, staged or committed */
bit diskLost;

hidden byte v, n, copies;

/* Promise 1: two holders have each version, or one if a disk has been lost. */
inline checkDurable() {
  for (v : 1 .. head) {
    copies = diskLost;
    for (n : 0 .. 3) {
      copies = copies + (HAS(NOW.holders, n) && HAS(disk[n], v - 1))
    }
    assert(copies >= 2)
  }
  skip
}

inline hear(node, at) {
  heard[node] = at;
  disk[node] = (PLACED(node, at) -> disk[node] : 0)
}

inline revise(newEpoch, newHolders, newLeaving) {
  layout[revision + 1].epoch = newEpoch;
  layout[revision + 1].holders = newHolders;
  layout[revision + 1].leaving = newLeaving;
  revision++;
  /* Nodes 1 and 2 hear at once. The first to leave and the first to arrive may lag. */
  hear(1, revision);
  hear(2, revision);
  checkDurable()
}

active [4] proctype Node() {
  byte news;
  do
  :: atomic {
       select (news : (RULE(newest_join) -> heard[_pid] : 0) .. revision);
       d_step {
         hear(_pid, news);
         news = 0;
         checkDurable()
       }
     }
#define REPAIR(version) \
  :: d_step { \
       version <= head && PLACED(_pid, heard[_pid]) && HAS((disk[0] | disk[1] | disk[2] | disk[3]), version - 1) -> \
       disk[_pid] = disk[_pid] | 1 << (version - 1) \
     }
  REPAIR(1) REPAIR(2)
  :: d_step { !diskLost && disk[_pid] -> diskLost = 1; disk[_pid] = 0 }
  od
}

active proctype Coordinator() {
  bit busy;
  byte at, acknowledged;
  do
  :: d_step { head < VERSIONS -> busy = 1; at = revision; acknowledged = 0 }
#define ACKNOWLEDGE(node) \
  :: d_step { \
       busy && COUNT(acknowledged) < 2 && heard[node] >= at && layout[heard[node]].epoch == layout[at].epoch && WHOLE(node, head) \
           && (HAS(layout[at].holders, node) || (!RULE(holders_only) && PLACED(node, at))) -> \
       disk[node] = disk[node] | 1 << head; \
       acknowledged = acknowledged | 1 << node \
     }
  ACKNOWLEDGE(0) ACKNOWLEDGE(1) ACKNOWLEDGE(2) ACKNOWLEDGE(3)
  :: d_step {
       COUNT(acknowledged) >= 2 && (NOW.epoch == layout[at].epoch || !RULE(same_epoch)) ->
       head++;
       checkDurable();
       busy = 0; at = 0; acknowledged = 0
     }
  od
}

/* Starts a move, changes it or calls it off. */
active proctype Planner() {
  do
#define PLAN(nodes) \
  :: d_step { \
       revision < REVISIONS && nodes != NOW.leaving && (nodes & NOW.holders) == nodes -> \
       revise(NOW.epoch, NOW.holders, nodes) \
     }
  PLAN(0) PLAN(1) PLAN(2)
  od
}

active proctype Mover() {
  bit proposed;
  byte at, provedHead;
  do
#define PROVE(node) \
  :: d_step { \
       NOW.leaving && !HAS(NOW.holders, node) && heard[node] == revision && (WHOLE(node, head) || !RULE(proof)) -> \
       proposed = 1; at = revision; provedHead = head \
     }
  PROVE(0) PROVE(1) PROVE(2) PROVE(3)
  :: d_step {
       proposed && revision < REVISIONS && (head == provedHead || !RULE(proved_head))
           && (RULE(same_revision) -> revision == at : NOW.epoch == layout[at].epoch) ->
       revise(NOW.epoch + 1, 15 & ~layout[at].leaving, 0);
       proposed = 0; at = 0; provedHead = 0
     }
  od
}
