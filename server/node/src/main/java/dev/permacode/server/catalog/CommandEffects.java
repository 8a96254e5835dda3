package dev.permacode.server.catalog;

import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.Rule;
import dev.permacode.records.Attempt;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.Hold;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredWorker;
import dev.permacode.records.VersionRecord;
import dev.permacode.records.WitnessedVersion;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What each command does to the catalog, under its monitor. */
final class CommandEffects {
  /**
   * Takes counters past those of a lost history that nodes may still hold, unless that leapt too.
   */
  private static final long LEAP = 1L << 32;

  private final Catalog catalog;
  private final CatalogState state;

  CommandEffects(Catalog catalog, CatalogState state) {
    this.catalog = catalog;
    this.state = state;
  }

  /** Each command looks its dictionary up before it changes anything. */
  void apply(Command command) {
    state.logQuotesValues = false;
    switch (command) {
      case Command.Found found -> state.topology = Topologies.found(state.topology, found);
      case Command.Admit admit -> state.topology = Topologies.admit(state.topology, admit);
      case Command.Drain drain -> state.topology = Topologies.drain(state.topology, drain.node());
      case Command.ListWorker list -> list(list.worker());
      case Command.UnlistWorker gone ->
          state.workers.removeIf(worker -> worker.id().equals(gone.id()));
      case Command.Create create -> create(create);
      case Command.Rename rename -> state.topology = Topologies.rename(state.topology, rename);
      case Command.Drop drop -> drop(drop);
      case Command.BeginRestore begin -> beginRestore(begin);
      case Command.CatchUp catchUp -> catchUp(catchUp);
      case Command.AddVersions add -> addVersions(add);
      case Command.Replace replace -> replace(replace);
      case Command.FinishRestore finish -> finishRestore(finish);
      case Command.NoteBackup note -> state.backups.put(note.backup().dictionary(), note.backup());
      case Command.Alter alter -> alter(alter);
      case Command.SetRule set -> setRule(set);
      case Command.Survey survey -> survey(survey);
      case Command.Begin begin -> begin(begin);
      case Command.Abort abort -> state.attempts.remove(abort.attempt());
      case Command.Commit commit -> commit(commit);
      case Command.Place place -> place(place);
      case Command.Upgrade upgrade -> upgrade(upgrade.level());
      case Command.Witness adopted -> changeWitness(adopted.identity());
      case Command.NoteWitnessed note -> note.versions().forEach(this::noteWitnessed);
      case Command.Halt halt -> halt(halt);
      case Command.NoteStandbys note -> state.withStandbys = note.dictionaries();
      case Command.NoteFollowers note -> noteFollowers(note);
      case Command.Close close ->
          close.closures().stream().filter(it -> catalog.has(it.dictionary())).forEach(this::close);
      case Command.RuleLost lost -> noteLostRule(lost);
      case Command.ErasureLost lost ->
          catalog
              .state(lost.dictionary())
              .closure()
              .ifPresent(it -> stop(it.withLostErasure(lost.erasedMillis())));
      case Command.Renumber renumber -> renumber(renumber.least());
      case Command.NoteLists note -> noteLists(note);
      case Command.NoteSweep note -> state.log(note.sweep().dictionary()).note(note.sweep());
      case Command.Resume resume -> resume(resume);
      case Command.HoldLoads held -> holdLoads(held.hold());
      case Command.Erase erase -> erase(erase);
    }
  }

  private void halt(Command.Halt halt) {
    state.stopAll(halt.reason(), halt.sparesCopies());
    if (halt.givesUpVoters()) {
      state.leaveAllBehind();
    }
  }

  private void noteFollowers(Command.NoteFollowers note) {
    if (note.witness() == state.witness) {
      Set<Integer> followers = Set.copyOf(Arrays.stream(note.nodes()).boxed().toList());
      state.leftBehind =
          Arrays.stream(state.leftBehind).filter(it -> !followers.contains(it)).toArray();
    }
  }

  private void renumber(long least) {
    state.lastAttempt = Math.max(state.lastAttempt, least);
    state.topology = state.topology.withRevision(Math.max(state.topology.revision(), least));
  }

  private void upgrade(int level) {
    boolean leavesFormatFour = !catalog.isAtLevel(5) && level >= 5;
    state.topology = Topologies.upgrade(state.topology, level);
    if (leavesFormatFour) {
      state.logs.values().forEach(log -> log.rules.upgrade(log.erasures.size()));
      state.logQuotesValues = true;
    }
  }

  private void create(Command.Create create) {
    Layout layout = create.layout();
    if (create.appliesTo(state.topology)
        && catalog.layout(layout.spec().name()).isEmpty()
        && !catalog.hasEverHad(layout.spec().id())) {
      state.addLog(layout.spec(), create.rule());
      state.topology = Topologies.add(state.topology, layout);
    }
  }

  private void beginRestore(Command.BeginRestore begin) {
    DictionarySpec spec = begin.create().layout().spec();
    long id = spec.id();
    if (!catalog.hasEverHad(id) && catalog.copies().whyNotAdd(spec).isEmpty()) {
      create(begin.create());
      VersionLog log = state.log(id);
      log.rules.restoreThrough(begin.rules(), begin.target().version());
      log.state =
          new DictionaryState.Restoring(
              new Hold(id, LostHistory.RESTORED),
              StoredAlteredRule.of(catalog.alteredRule(id)),
              begin.target().toHead());
    }
  }

  private void catchUp(Command.CatchUp word) {
    long id = word.dictionary();
    VersionLog log = state.log(id);
    if (catalog.copies().whyNotCatchUp(id, word.from().toHead(), word.rules()).isEmpty()) {
      log.rules.restoreThrough(word.rules(), word.target().version());
      log.state =
          log.state.catchUp(
              new Hold(id, LostHistory.RESTORED),
              StoredAlteredRule.of(catalog.alteredRule(id)),
              log.head(),
              word.target().toHead());
      state.attempts.values().removeIf(open -> open.dictionary() == id);
    }
  }

  /** Until its restore has finished, only that may change it. */
  private boolean isCatchingUp(long dictionary) {
    return catalog.state(dictionary).lastWhole().isPresent();
  }

  private void addVersions(Command.AddVersions add) {
    VersionLog log = state.log(add.dictionary());
    long target = log.state.restoreTarget().map(Head::version).orElse(0L);
    for (int i = 0; i < add.records().size(); i++) {
      VersionRecord record = add.records().get(i);
      if (log.head().version() < target && record.parent().toHead().equals(log.head())) {
        log.append(add.splits().isEmpty() ? record : log.split(record, add.splits().get(i)));
      }
    }
  }

  private void finishRestore(Command.FinishRestore finish) {
    long id = finish.dictionary();
    VersionLog log = state.log(id);
    if (log.state.restoreTarget().equals(Optional.of(log.head()))
        && finish.proved().stream().allMatch(it -> it.toHead().equals(log.head()))
        && state.topology.layout(id).epoch() == finish.epoch()) {
      log.rules.limitSurveyTo(log.count(log.head()));
      log.state = log.state.finishRestore();
    }
  }

  private void replace(Command.Replace word) {
    catalog.requireNamed(word.original(), word.name());
    if (catalog.copies().whyNotReplace(word.original(), word.copy()).isEmpty()) {
      int renames = state.topology.layout(word.copy()).spec().formerNames().size();
      drop(new Command.Drop(word.original(), 0, true));
      state.topology =
          Topologies.rename(state.topology, new Command.Rename(word.copy(), renames, word.name()));
    }
  }

  /**
   * Format 6 forgot dropped restores. Its log must not revive a rehearsal that it had forgotten.
   */
  private void changeWitness(long identity) {
    state.witness = identity;
    if (identity == 0 && !catalog.isAtLevel(7)) {
      state.lastOfDropped.values().removeIf(it -> it.origin() != it.dictionary());
    }
    if (identity == 0 && catalog.isAtLevel(7)) {
      state.leaveAllBehind();
    }
  }

  private void drop(Command.Drop drop) {
    long id = drop.dictionary();
    DictionarySpec spec = state.topology.layout(id).spec();
    long highestLost =
        Math.max(
            drop.highestLost(), catalog.state(id).closure().map(Closure::highestGiven).orElse(0L));
    long highest = Math.max(catalog.head(id).size(), highestLost);
    if (catalog.isAtLevel(6)) {
      state
          .notedListsOf(id)
          .addAll(
              state.log(id).lists.keySet().stream()
                  .filter(list -> !catalog.keepsToItself(id, list))
                  .toList());
      // Later versions may have lost to another cluster, which word of their codes would stop.
      Lineage confirmed = catalog.lineage(id).through(catalog.confirmedHead(id));
      state.lastOfDropped.put(id, Reach.of(catalog, spec, confirmed).asDropped());
    }
    state.topology =
        Topologies.drop(
            state.topology,
            new Dropped(
                id,
                spec.origin(),
                spec.name(),
                highest,
                catalog.state(id).isStopped(),
                drop.keepsRules() ? newestRuleOf(id) : catalog.alteredRule(id),
                drop.keepsRules() && catalog.state(id).isUnresumedRestore()));
    state.logs.remove(id);

    state.witnessed.remove(id);
    state.backups.remove(id);

    state.attempts.values().removeIf(open -> open.dictionary() == id);
  }

  /** An alter of a stopped dictionary does not make the rule that it has lost old. */
  private AlteredRule newestRuleOf(long id) {
    AlteredRule own = catalog.alteredRule(id);
    return catalog
        .lostRule(id)
        .map(
            lost ->
                new AlteredRule(
                    id,
                    Math.max(lost.number(), own.number() + 1),
                    lost.options(),
                    Math.max(lost.erasedMillis(), own.erasedMillis())))
        .orElse(own);
  }

  private void list(StoredWorker worker) {
    state.workers.removeIf(worker::replaces);
    state.workers.add(worker);
  }

  private void begin(Command.Begin begin) {
    if (catalog.attempt(begin.dictionary(), begin.loadId()).isEmpty()
        && catalog.mayOpen(begin.dictionary(), begin.loadId())
        && catalog.committed(begin.dictionary(), begin.loadId()).isEmpty()) {
      state.lastAttempt++;
      state.attempts.put(
          state.lastAttempt,
          new Attempt(
              state.lastAttempt,
              begin.dictionary(),
              begin.loadId(),
              begin.parts(),
              begin.credential()));
    }
  }

  /** R1. A load id has at most one open attempt and none once committed, so it commits once. */
  private void commit(Command.Commit commit) {
    Attempt attempt = state.attempts.get(commit.attempt());
    if (attempt == null || catalog.state(attempt.dictionary()).isStopped()) {
      return;
    }
    VersionLog log = state.log(attempt.dictionary());
    if (!log.head().equals(commit.parent())
        || state.topology.layout(attempt.dictionary()).epoch() != commit.epoch()
        || log.rules.now().rule().id() != commit.values().rule()) {
      return;
    }
    Optional<Hold> hold = log.state.hold();
    Optional<Hold.Plan> plan = hold.flatMap(Hold::plan);
    if (plan.stream().allMatch(it -> it.isMetBy(commit))) {
      log.append(commit, attempt, plan);
    }
    // A plan has one try, so the importer hears that its strings were not as it meant them.
    hold.ifPresent(it -> log.state = log.state.withHold(new Hold(it.dictionary(), it.reason())));
    state.attempts.remove(attempt.id());
  }

  private void erase(Command.Erase erase) {
    long id = erase.dictionary();
    if (catalog.knows(id, erase.at().toHead())
        && !catalog.state(id).isStopped()
        && !(erase.sparesStrays() && state.log(id).rules.hasStraysSince(erase.at().version()))) {
      state.log(id).erase(erase);
    }
  }

  private void noteLists(Command.NoteLists note) {
    Set<Long> noted = state.notedListsOf(note.dictionary());
    Arrays.stream(note.lacked()).forEach(noted::add);
    Arrays.stream(note.givenUp()).forEach(noted::remove);
  }

  private void holdLoads(Hold hold) {
    long id = hold.dictionary();
    if (catalog.has(id)
        && !(isCatchingUp(id) && hold.plan().isPresent())
        && hold.plan().stream().allMatch(plan -> plan.parent().toHead().equals(catalog.head(id)))) {
      state.log(id).state = catalog.state(id).withHold(hold);
      state
          .attempts
          .values()
          .removeIf(open -> open.dictionary() == id && !catalog.mayOpen(id, open.loadId()));
    }
  }

  private void noteWitnessed(WitnessedVersion seen) {
    if (catalog.hasYetToNote(seen)) {
      state.witnessed.put(seen.dictionary(), seen);
    }
  }

  private void close(Closure closure) {
    if (!catalog.lineage(closure.dictionary()).isResumedAfter(closure.highestCode())) {
      stop(
          catalog
              .state(closure.dictionary())
              .closure()
              .map(
                  old ->
                      !closure.covers(old)
                          ? old.withRival(closure.hasRival())
                          : closure
                              .withLostRule(old.lostRule())
                              .withLostErasure(old.erasedMillis())
                              .withRival(old.hasRival()))
              .orElse(closure));
    }
  }

  private void stop(Closure closure) {
    VersionLog log = state.log(closure.dictionary());
    log.state = log.state.stop(closure);
  }

  private void noteLostRule(Command.RuleLost lost) {
    long id = lost.rule().dictionary();
    if (catalog.isNews(lost.rule().toAlteredRule())) {
      Closure closure = catalog.state(id).closure().orElse(new Closure(id, lost.evidence(), 0));
      stop(closure.withLostRule(Optional.of(lost.rule())));
    }
  }

  private void resume(Command.Resume resume) {
    VersionLog log = state.log(resume.dictionary());
    Closure closure = log.state.closure().orElse(null);
    boolean endsHold = resume.endsHold() && log.state.isHeld();
    if (isCatchingUp(resume.dictionary())) {
      return;
    } else if (closure == null
        ? log.lineage().isResumedAfter(resume.after()) && !endsHold
        : resume.unlessStopped() || resume.after() < closure.highestCode()) {
      return;
    } else if (catalog.lostRule(resume.dictionary()).isPresent() && !resume.oldRule()) {
      return;
    }
    if (endsHold) {
      log.state = log.state.endHold();
    }
    if (resume.rulesElsewhere() > 0) {
      log.rules.outnumber(resume.rulesElsewhere());
    }
    log.state
        .closure()
        .flatMap(Closure::lostRule)
        .ifPresent(lost -> log.rules.outnumber(lost.number()));
    log.state = log.state.liftStop();
    if (resume.oldRule() && log.state.isUnresumedRestore() && catalog.isAtLevel(5)) {
      // Its hold stays, but the other rules are given up, so the same word again is no new one.
      log.rules.outnumber(resume.rulesElsewhere());
      log.state =
          log.state.withRestoredRule(
              StoredAlteredRule.of(catalog.alteredRule(resume.dictionary())));
    }
    log.append(resume);
    // Their candidates may have been checked against lost versions (R6).
    state.attempts.values().removeIf(attempt -> attempt.dictionary() == resume.dictionary());
    state.lastAttempt += LEAP;
    state.lastResumeAt = resume.at();
    state.topology = state.topology.withRevision(state.topology.revision() + LEAP);
  }

  private void place(Command.Place place) {
    long id = place.layout().spec().id();
    Layout current = state.topology.layout(id);
    boolean sameHolders = Arrays.equals(current.holders(), place.layout().holders());
    if (state.topology.revision() == place.revision()
        && (sameHolders || state.log(id).head().equals(place.proved()))) {
      state.topology = Topologies.replace(state.topology, place.layout());
    }
  }

  private void alter(Command.Alter alter) {
    if (state.log(alter.dictionary()).head().equals(alter.checked().toHead())) {
      state.attempts.values().removeIf(open -> open.dictionary() == alter.dictionary());
      state.log(alter.dictionary()).rules.start(alter.kind().toRule());
      // The kind was part of the layout, and a later Place names the revision that this made.
      state.topology = state.topology.withRevision(state.topology.revision() + 1);
    }
  }

  private void setRule(Command.SetRule set) {
    VersionLog log = state.log(set.dictionary());
    RuleState old = log.rules.now();
    if (old.revision() == set.revision()
        && !isCatchingUp(set.dictionary())
        && set.checked().stream().allMatch(checked -> log.head().equals(checked.toHead()))) {
      log.rules.alter(
          log.head().version(),
          set.rule().toRule(),
          set.next(),
          set.numbered(),
          catalog.isAtLevel(5));
      if (old.rule().id() != set.rule().id()) {
        state.attempts.values().removeIf(open -> open.dictionary() == set.dictionary());
      }
      set.ifHeld().ifPresent(stamp -> takeRuleToReaders(set.dictionary(), stamp));
    }
  }

  /** Readers go by a version's own rule. A stopped dictionary gets its version from the resume. */
  private void takeRuleToReaders(long id, Command.SetRule.Stamp stamp) {
    VersionLog log = state.log(id);
    Rule rule = log.rules.now().rule();
    if ((log.state instanceof DictionaryState.Held || log.state instanceof DictionaryState.Restored)
        && !log.rules.at(log.head().version()).rule().readsLike(rule)) {
      Command.Commit empty =
          new Command.Commit(
                  0,
                  log.head(),
                  0,
                  new long[0],
                  rule.id(),
                  new int[0],
                  new int[0],
                  new long[0],
                  stamp.era())
              .with(
                  new Command.Commit.Values(
                      rule.id(), false, List.of(), log.rules.mostlyKnownLoads))
              .at(Instant.ofEpochMilli(stamp.timeMillis()));
      log.append(
          empty,
          new Attempt(0, id, "alter-%016x".formatted(rule.id()), 0, stamp.credential()),
          Optional.empty());
    }
  }

  private void survey(Command.Survey survey) {
    Head version = survey.version().toHead();
    if (catalog.knows(survey.dictionary(), version)) {
      VersionLog log = state.log(survey.dictionary());
      log.rules.survey(survey.from(), log.count(version), survey.spellings());
    }
  }
}
