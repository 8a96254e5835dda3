/*
 * An erasure on the new side, and an old side that runs on: an original whose standby has taken
 * over, or nodes that the catalog has gone on without. Once erase has reported success, the old
 * side does not decode the value.
 *
 * The old side decodes under a lease. That runs from a listing of the witness or, while it knows of
 * no standby, from its own voters' word. Any step may be put off for ever, which is what a cut does.
 * Time passes in ticks, and a lease lasts LEASE of them.
 */
mtype = {
  nothing,
  heeds_standby,  /* an original that has noted a standby gives leases only from a listing */
  note_first,     /* it writes its acknowledgement only once its catalog has the note */
  match_note,     /* voters on old disks vouch only once they have the note again */
  needs_answer,   /* erase needs that acknowledgement, or the operator's word */
  waits_out,      /* and then waits for one lease */
  answer_first,   /* which starts after it has seen the acknowledgement */
  from_listing,   /* a lease runs from the start of its listing, however slow that is */
  left_behind,    /* erase needs each node that was left behind to have come over, or the word */
  either_clock,   /* a lease ends when either of two clocks says so */
  one_clock_runs  /* an assumption, which nothing can enforce: the two never stand at once */
}
#define RULE(name) (WITHOUT != name)

#define LEASE 2

/* With 1, the old side is part of this cluster, and reads another witness or none. */
#ifndef LEFT
#define LEFT 0
#endif

/* The witness, and the new side. */
bit standby, acknowledged, listed;
bit word, answered, waiting, succeeded;
byte waited;

/* The old side. */
bit stopped, cameOver, noted, vouches = 1;
bit looking, lookHasList, hasLook, lastHasList, hides;
byte lookAge, lastAge, left;

#define SEES_LIST (listed && (!LEFT || cameOver))
#define HAS_ANSWER (word || (LEFT -> (cameOver || !RULE(left_behind)) \
                                   : (acknowledged || !RULE(needs_answer))))

inline older(age) {
  age = (age < LEASE -> age + 1 : LEASE)
}

inline tick(oldSideCounts) {
  if :: waiting -> older(waited) :: else fi;
  if
  :: oldSideCounts -> older(lookAge); older(lastAge); left = (left > 0 -> left - 1 : 0)
  :: else
  fi
}

active proctype world() {
  do
  :: d_step { tick(true) }
  /* The old side's machine is suspended, so its steady clock stands. */
  :: d_step { tick(RULE(either_clock)) }
  :: d_step { !RULE(one_clock_runs) -> tick(false) }

  :: d_step { !LEFT && !standby -> standby = 1 }
  :: d_step { standby && !stopped -> noted = 1 }
  :: d_step { standby && !stopped && (noted || !RULE(note_first)) -> acknowledged = 1 }

  /* Its disks go back, and its voters must read the witness before they vouch. */
  :: d_step { noted = 0; vouches = 0; left = 0; hasLook = 0; looking = 0 }
  :: d_step { !standby || noted || !RULE(match_note) -> vouches = 1 }

  /* A node that restarts with the new witness, or joins the new catalog, has no lease. */
  :: d_step { LEFT && !cameOver -> cameOver = 1; left = 0; hasLook = 0; looking = 0 }

  :: d_step { !looking -> looking = 1; lookAge = 0; lookHasList = SEES_LIST }
  :: d_step {
       looking ->
       looking = 0; hasLook = 1; lastHasList = lookHasList;
       lastAge = (RULE(from_listing) -> lookAge : 0)
     }
  :: d_step { hasLook -> left = LEASE - lastAge; hides = lastHasList }
  :: d_step {
       vouches && !cameOver && (!noted || !RULE(heeds_standby)) ->
       left = LEASE; hides = hasLook && lastHasList
     }
  :: d_step { !stopped && left > 0 && !hides -> assert(!succeeded) }

  /* The operator's word is true. */
  :: d_step { stopped = 1 }
  :: d_step { stopped -> word = 1 }

  :: d_step { LEFT || standby -> listed = 1 }
  :: d_step { listed && HAS_ANSWER -> answered = 1 }
  :: d_step { listed && (answered || !RULE(answer_first)) -> waiting = 1 }
  :: d_step { answered && (waited == LEASE || !RULE(waits_out)) -> succeeded = 1 }
  od
}
