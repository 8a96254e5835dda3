/*
 * Compare-and-set in a folder. The record is the file NAME.record whose empty NAME.head exists. A
 * writer syncs NEW.record, renames OLD.head to NEW.head, and syncs the folder. There is never more
 * than one head, it has its record, and it follows from every record that anyone has gone by.
 *
 * Names are random, so each is used once. A process may stall or die at any step. A listing may
 * miss a head that is being renamed, and a rename may report failure though it took effect, as on
 * NFS. When the folder's machine loses power, each change since the last sync lasts or not, except
 * that a rename is atomic. A set of names is a bit mask.
 */
mtype = {
  nothing,
  one_first,    /* the first head comes in a folder that is renamed into place, which only one can do */
  record_first, /* the folder is synced between the new record and the rename */
  sync_after,   /* and again before the write counts, and the old record is deleted */
  reader_syncs, /* a reader syncs the folder too, before it goes by a head */
  keep_own,     /* a writer whose rename has failed leaves its record */
  only_dead     /* a record is deleted only if it, or the one that it was to replace, has been replaced */
}
#define RULE(name) (WITHOUT != name)

#ifndef NAMES
#define NAMES 3
#endif
#ifndef PROCESSES
#define PROCESSES 2
#endif
#define HAS(set, member) (((set) >> (member)) & 1)
#define ONLY(name) (1 << (name))

byte heads, records;             /* as processes see them */
byte lastingHeads, lastingRecords;
byte unsyncedHeads;              /* each head that there has been since the last sync */
byte names, parent[NAMES + 1], history[NAMES + 1];
byte goneBy;
bit lostPower;

hidden byte i;

inline sync() {
  lastingHeads = heads; lastingRecords = records; unsyncedHeads = 0
}

inline syncIf(condition) {
  if
  :: condition -> sync()
  :: else
  fi
}

#define PICK(name, set) \
  if \
  :: HAS(set, 1) -> name = 1 :: HAS(set, 2) -> name = 2 :: HAS(set, 3) -> name = 3 \
  :: HAS(set, 4) -> name = 4 :: HAS(set, 5) -> name = 5 \
  fi

#define IS_DEAD(name) (HAS(history[old], name) || HAS(history[old], parent[name]))

inline makeRecord() {
  names++; new = names; parent[new] = old; history[new] = history[old] | ONLY(new)
}

/* A power cut fails every call that is under way, so the processes start afresh after it. */
active [PROCESSES] proctype Process() {
  byte old, new;
  bit era;
  do
  :: atomic { era = lostPower; old = 0; new = 0 };
     {
       if
       /* It has listed no head, and founds the record. */
       :: d_step {
            names < NAMES && (!heads || !RULE(one_first)) ->
            makeRecord(); records = records | ONLY(new); heads = heads | ONLY(new); sync();
            goneBy = goneBy | ONLY(new)
          }
       :: atomic { PICK(old, heads) };
          if
          :: d_step { syncIf(RULE(reader_syncs)); goneBy = goneBy | ONLY(old) }
          :: d_step { names < NAMES -> makeRecord(); records = records | ONLY(new) };
             d_step { syncIf(RULE(record_first)) };
             if
             :: d_step {
                  HAS(heads, old) ->
                  heads = heads & ~ONLY(old) | ONLY(new); unsyncedHeads = unsyncedHeads | ONLY(new)
                };
                if
                :: d_step { syncIf(RULE(sync_after)); goneBy = goneBy | ONLY(new) };
                   d_step {
                     for (i : 1 .. names) {
                       if
                       :: i != new && (IS_DEAD(i) || !RULE(only_dead)) -> records = records & ~ONLY(i)
                       :: else
                       fi
                     }
                     skip
                   }
                /* The answer is lost, and the repeated request fails. */
                :: d_step { records = records & ~(RULE(keep_own) -> 0 : ONLY(new)) }
                fi
             :: !HAS(heads, old)
             fi
          :: names == NAMES
          fi
       fi
     } unless { era != lostPower }
  od
}

active proctype PowerCut() {
  byte name;
  atomic {
    if
    :: PICK(name, unsyncedHeads); heads = ONLY(name)
    :: heads = lastingHeads
    fi;
    for (name : 1 .. NAMES) {
      if
      :: skip
      :: records = records & ~ONLY(name) | lastingRecords & ONLY(name)
      fi
    }
    name = 0; sync(); lostPower = 1
  }
}

active proctype Observer() {
  do
  :: d_step {
       assert((heads & (heads - 1)) == 0 && (heads & ~records) == 0);
       for (i : 1 .. names) { assert(!HAS(heads, i) || (goneBy & ~history[i]) == 0) }
       skip
     }
  od
}
