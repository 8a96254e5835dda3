/*
 * One cluster has a dictionary and a restore of it in more shards, the copy. The copy catches up
 * with later backups, takes the original's place in one catalog entry, and is then resumed. No code
 * is given twice, none is lost, and no load runs under an old rule.
 *
 * The leader checks a command and proposes it, and the catalog applies it at any later time. So
 * loads, alters and other commands come between. Lost history and other clusters are left to
 * owners.pml, whose resume would also catch some of these faults.
 */
mtype = {
  nothing,
  twin_held,      /* the copy is not resumed while the cluster has its original */
  same_head,      /* the entry compares the two heads when it is applied, and not only before */
  same_rule,      /* and the two rules, since an alter need not make a version */
  is_whole,       /* and requires the copy's last restore to have finished */
  drop_at_once,   /* the same entry drops the original */
  from_backup,    /* a restore catches up only from a head that is a version of its backup */
  proved_target,  /* it finishes only at the target that the nodes have proved */
  only_restore    /* meanwhile no resume changes the copy */
}
#define RULE(name) (WITHOUT != name)

#ifndef VERSIONS
#define VERSIONS 3
#endif

/* A head is its history, with a digit in base 4 for each version. */
#define LOAD 1
#define EMPTY 2         /* an erasure, or the resume of a hold */
#define OWN 3           /* one that only the copy has */
#define HAS_ROOM(head) ((head) < 1 << 2 * (VERSIONS - 1))
#define LEADS_TO(a, b) ((a) == (b) || (a) == (b) / 4 || (a) == (b) / 16 || (a) == (b) / 64 || (a) == 0)

#define GONE 0
#define OPEN 1
#define HELD 2
#define FILLING 3

typedef Dictionary { byte state, head, size, rule }
Dictionary original, copy, backup, target;
byte filled;            /* the highest code whose string the copy's nodes have */
bit copyHasName;

/* What has been proposed and not yet applied. */
bit replacing, resuming, finishing;
byte proved;

byte given, newestRule;

inline take(to, from) {
  to.head = from.head; to.size = from.size; to.rule = from.rule
}

inline load(into) {
  into.head = 4 * into.head + LOAD; into.size++;
  assert(into.size > given && into.rule == newestRule);
  given = into.size
}

#define MAY_REPLACE (original.state != GONE && !copyHasName)
#define IS_WHOLE (copy.state == HELD)

init {
  original.state = OPEN;
  do
  :: d_step { original.state == OPEN && HAS_ROOM(original.head) -> load(original) }
  :: d_step { copy.state == OPEN && HAS_ROOM(copy.head) -> load(copy); filled = copy.size }
  :: d_step { original.state == OPEN -> original.state = HELD }
  :: d_step {
       original.state != GONE && HAS_ROOM(original.head) ->
       original.head = 4 * original.head + EMPTY
     }
  :: d_step {
       original.state == HELD && HAS_ROOM(original.head) ->
       original.head = 4 * original.head + EMPTY; original.state = OPEN
     }
  :: d_step { original.state != GONE && newestRule < 2 -> newestRule++; original.rule = newestRule }
  :: d_step { original.state != GONE -> take(backup, original) }
  :: d_step { IS_WHOLE && HAS_ROOM(copy.head) -> copy.head = 4 * copy.head + OWN }

  /* A restore: its target and rule, then its records, then its strings. */
  :: d_step {
       copy.state != OPEN && (LEADS_TO(copy.head, backup.head) || !RULE(from_backup)) ->
       take(target, backup); copy.rule = backup.rule; copy.state = FILLING
     }
  :: d_step {
       copy.state == FILLING ->
       assert(LEADS_TO(copy.head, target.head));
       copy.head = target.head; copy.size = target.size
     }
  :: d_step { copy.state == FILLING -> filled = copy.size }
  :: d_step {
       copy.state == FILLING && copy.head == target.head && filled == copy.size && !finishing ->
       finishing = 1; proved = copy.head
     }
  :: d_step {
       finishing ->
       if
       :: copy.state == FILLING && copy.head == target.head
              && (proved == copy.head || !RULE(proved_target)) -> copy.state = HELD
       :: else
       fi;
       finishing = 0; proved = 0
     }

  :: d_step {
       MAY_REPLACE && IS_WHOLE && copy.head == original.head && copy.rule == original.rule ->
       replacing = 1
     }
  :: d_step {
       replacing ->
       if
       :: MAY_REPLACE && (IS_WHOLE || !RULE(is_whole))
              && (copy.head == original.head || !RULE(same_head))
              && (copy.rule == original.rule || !RULE(same_rule)) ->
          assert(filled >= given);
          copyHasName = 1; original.state = (RULE(drop_at_once) -> GONE : original.state)
       :: else
       fi;
       replacing = 0
     }

  :: d_step { IS_WHOLE && (copyHasName || !RULE(twin_held)) -> resuming = 1 }
  :: d_step {
       resuming ->
       if
       :: IS_WHOLE -> copy.state = OPEN
       :: copy.state == FILLING && HAS_ROOM(copy.head) && !RULE(only_restore) ->
          copy.head = 4 * copy.head + OWN
       :: else
       fi;
       resuming = 0
     }
  od
}
