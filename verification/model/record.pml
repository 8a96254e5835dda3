/*
 * How the witness's record comes to be, at the upgrade or after the witness is lost. No code is
 * confirmed twice, a record counts only beside its owner files and erasure lists, and no kill
 * during the first start calls for an operator.
 *
 * A record counts while the label that it names is there. To found one, a leader writes it under a
 * new label's name, checks that it may, writes the other files, and writes the label. Two leaders
 * run at once, and either may stall at any step, or start again on a disk of any age. A catalog is
 * just its highest code. The operator's word on a lost witness is right when it is taken.
 */
mtype = {
  nothing,
  stop_old,       /* the first start writes an entry that stops 0.6.0, and only then judges the old ones */
  judge_old,      /* a catalog that lacks part of an old entry is not upgraded */
  only_once,      /* the old label is deleted before anything is confirmed, so no start is a first again */
  write_then_end, /* but only after a write to the new record has succeeded */
  end_then_write, /* and only a write that is sent after the deletion confirms anything */
  record_first,   /* the record is written before the check and the other files */
  label_last,     /* and the label after them */
  label_again,    /* where If-Match passes on a missing object, the label is read after each write */
  lists_labelled, /* a listing of erasures counts only if one label was there before and after it */
  all_or_calm     /* the limit there: the record does not vanish alone while a leader remembers it */
}
#define RULE(name) (WITHOUT != name)

#ifndef UPGRADE         /* with 1, the witness starts as 0.6.0 left it, and a leader of 0.6.0 may run on */
#define UPGRADE 1
#endif
#ifndef LAX             /* with 1, If-Match passes on a missing object */
#define LAX 1
#endif
#ifndef READER          /* with 1, a node lists the erasures to renew its lease */
#define READER 0
#endif
#ifndef CODES
#define CODES 3
#endif
#ifndef FOUNDINGS
#define FOUNDINGS 3
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef LOSSES          /* of the whole witness, or of the record or the labels alone */
#define LOSSES 1
#endif
#define HAS(set, member) (((set) >> (member)) & 1)
#define MAX(a, b) (a > b -> a : b)

/* In the witness. With no record, recordLabel is 0. */
byte recordLabel, recordSize, labels;
bit hasOtherFiles, hasOldLabel, stopsOld;
byte oldSize;

#define IDLE 0
#define FOUNDING 1
#define CHECKING 2
#define JUDGING 3
#define CHECKED 4
#define HAS_FILES 5
#define WRITING 6
#define WRITTEN 7
#define CONFIRMING 8
#define ENDING 9

typedef Leader {
  byte step, size, label;
  bit isUpgrade;
  /* What it last read or wrote: a record that is still there, or none. */
  bit unchanged, sawNone
}
Leader leader[2];
#define ME leader[self]

byte given, highest, foundings, restarts, losses;

#define COUNTS (recordLabel && HAS(labels, recordLabel))
#define MATCHES (ME.sawNone -> !recordLabel : ME.unchanged || (LAX && !recordLabel))

inline give(code) {
  assert(!HAS(given, code));
  given = given | 1 << code; highest = MAX(highest, code)
}

inline setRecord(itsLabel, itsSize) {
  recordLabel = itsLabel; recordSize = itsSize;
  leader[0].unchanged = 0; leader[1].unchanged = 0
}

inline giveUp() {
  ME.step = IDLE; ME.label = 0; ME.isUpgrade = 0; ME.unchanged = 0; ME.sawNone = 0
}

inline beginFounding(upgrades) {
  foundings++;
  ME.label = foundings; ME.isUpgrade = upgrades; ME.unchanged = 1; ME.sawNone = !recordLabel;
  ME.step = (RULE(record_first) -> FOUNDING : CHECKING)
}

inline writeFirstRecord() {
  setRecord(ME.label, ME.size);
  labels = labels | !RULE(label_last) << ME.label
}

proctype Lead(byte self) {
  do
  :: d_step { ME.step == IDLE && !COUNTS && hasOldLabel && foundings < FOUNDINGS -> beginFounding(1) }
  :: d_step {
       ME.step == IDLE && !COUNTS && !hasOldLabel && losses && foundings < FOUNDINGS ->
       ME.size = MAX(ME.size, highest); beginFounding(0)
     }
  :: d_step { ME.step == FOUNDING && MATCHES -> writeFirstRecord(); ME.step = CHECKING }
  :: d_step {
       ME.step == CHECKING && (ME.isUpgrade || ME.size >= highest) ->
       stopsOld = stopsOld || RULE(stop_old); ME.step = (ME.isUpgrade -> JUDGING : CHECKED)
     }
  :: d_step {
       ME.step == JUDGING && hasOldLabel && (ME.size >= oldSize || !RULE(judge_old)) -> ME.step = CHECKED
     }
  :: d_step { ME.step == CHECKED -> hasOtherFiles = 1; ME.step = HAS_FILES }
  :: d_step {
       ME.step == HAS_FILES && (RULE(record_first) || MATCHES) ->
       if
       :: RULE(record_first)
       :: else -> writeFirstRecord()
       fi;
       labels = labels | 1 << ME.label;
       giveUp()
     }
  /* Reads the record and its label, and sends a write. */
  :: d_step {
       ME.step == IDLE && COUNTS && ME.size >= recordSize && ME.size < CODES ->
       assert(hasOtherFiles);
       hasOldLabel = hasOldLabel && RULE(write_then_end);
       ME.label = recordLabel; ME.unchanged = 1; ME.step = WRITING;
       ME.isUpgrade = hasOldLabel && RULE(only_once) && RULE(end_then_write)
     }
  :: d_step {
       ME.step == WRITING && ME.isUpgrade && MATCHES ->
       setRecord(ME.label, ME.size); ME.unchanged = 1; ME.step = ENDING
     }
  :: d_step { ME.step == ENDING -> hasOldLabel = 0; ME.isUpgrade = 0; ME.step = WRITING }
  :: d_step {
       ME.step == WRITING && !ME.isUpgrade && ME.size < CODES && MATCHES ->
       ME.size++;
       /* The operator's word covers a write that has landed, though its writer has yet to hear so. */
       highest = (ME.unchanged -> MAX(highest, ME.size) : highest);
       setRecord(ME.label, ME.size); ME.unchanged = 1; ME.step = WRITTEN
     }
  :: d_step {
       ME.step == WRITTEN && (!LAX || HAS(labels, ME.label) || !RULE(label_again)) ->
       hasOldLabel = hasOldLabel && RULE(end_then_write); ME.step = CONFIRMING
     }
  /* It remembers the record, and so reads nothing before its next write. */
  :: d_step { ME.step == CONFIRMING -> give(ME.size); ME.step = WRITING }
  :: d_step { ME.step != IDLE -> giveUp() }
#define RESTART_ON(itsSize) \
  :: d_step { restarts < RESTARTS && itsSize <= highest -> restarts++; giveUp(); ME.size = itsSize }
  RESTART_ON(0) RESTART_ON(1) RESTART_ON(2) RESTART_ON(3)
  od
}

/* 0.6.0 lists the witness, writes its entry, and lists it again. */
proctype LeadAsBefore() {
  hasOldLabel && !stopsOld;
  oldSize = 2;
  d_step { hasOldLabel && !stopsOld -> give(2) }
}

#if READER
active proctype ListErasures() {
  byte label;
  bit isWhole;
  d_step { COUNTS -> label = recordLabel };
  isWhole = hasOtherFiles;
  d_step { HAS(labels, label) || !RULE(lists_labelled) -> assert(isWhole) }
}
#endif

#define REMEMBERS(who) (leader[who].step != IDLE)

active proctype Witness() {
  atomic {
    given = 1 << 1; highest = 1; leader[0].size = 1; leader[1].size = 1;
#if UPGRADE
    hasOldLabel = 1; oldSize = 1; run LeadAsBefore();
#else
    foundings = 1; recordLabel = 1; recordSize = 1; labels = 1 << 1; hasOtherFiles = 1;
#endif
    run Lead(0); run Lead(1)
  }
  do
  :: d_step {
       losses < LOSSES ->
       losses++; setRecord(0, 0); labels = 0; hasOtherFiles = 0; hasOldLabel = 0; stopsOld = 0; oldSize = 0
     }
  :: d_step {
       losses < LOSSES && (!LAX || !RULE(all_or_calm) || !(REMEMBERS(0) || REMEMBERS(1))) ->
       losses++; setRecord(0, 0)
     }
  :: d_step { losses < LOSSES -> losses++; labels = 0 }
  :: assert(losses || COUNTS || hasOldLabel)
  od
}
