package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet.Option;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests of loads with no id, on a real disk, into a folder that has one hour already. */
abstract class HourlyLoads {
  static final String BAD = "bad";

  @TempDir Path folder;
  String column = "user";
  String out = "out";
  Option[] options = {Option.APPEND};

  @BeforeEach
  void loadAnHour() throws Exception {
    load(write("in/1.txt", "ann"));
  }

  String write(String name, String rows) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), rows);
    return name;
  }

  Selection select(String... paths) {
    return Selection.of(
        Stream.of(paths).map(folder::resolve).map(LocalFile::new).toArray(Location[]::new));
  }

  FolderOutlet announce(String... paths) {
    FolderOutlet outlet = new FolderOutlet(new LocalFile(folder.resolve(out)), options);
    outlet.announce(
        Job.announced("load", "d", "", Part.WHOLE), column + List.of(paths), select(paths).paths());
    return outlet;
  }

  void load(String... paths) throws Exception {
    whileLoading(() -> {}, paths);
  }

  /** Takes that step once the load has listed its files. */
  void whileLoading(Stake.Step step, String... paths) throws Exception {
    try (FolderOutlet outlet = announce(paths)) {
      Inputs inputs = Inputs.ofValues(select(paths), Part.WHOLE);
      outlet.checkApart(inputs);
      step.run();
      Plan plan = Work.planOf(UUID.randomUUID().toString(), true, Part.WHOLE, inputs);
      try (Output output = outlet.open(plan, Work.CORES)) {
        for (InputFile file : inputs.files()) {
          if (column.equals(BAD) || Files.readString(Path.of("" + file.real())).equals(BAD)) {
            throw PermacodeException.invalid("It can't be read.");
          }
        }
        output.write(output.commit(() -> Work.MARK), (_, _) -> 1);
      }
    }
  }

  void fail(String... paths) {
    assertThatThrownBy(() -> load(paths)).isInstanceOf(PermacodeException.class);
  }

  void failOnceListed(String... paths) throws IOException {
    try (FolderOutlet outlet = announce(paths)) {
      outlet.checkApart(Inputs.ofValues(select(paths), Part.WHOLE));
    }
  }

  void forgetClaims() throws Exception {
    Location output = new LocalFile(folder.resolve(out));
    for (Claim word : new Ledger(output).claims()) {
      assertThat(Forgetting.dropClaim(output.resolve(word.fileName()))).isTrue();
    }
  }

  List<String> read(String... paths) throws IOException {
    return Inputs.ofCodes(select(paths)).files().stream().map(InputFile::name).toList();
  }

  void assertMissed() {
    assertThatThrownBy(() -> read("out")).hasMessageContainingAll("failed", "permacode forget");
  }

  void restateWithId(String path) throws Exception {
    Selection files = select(path);
    try (FolderOutlet outlet =
        new FolderOutlet(new LocalFile(folder.resolve(out)), REPLACE_PARTITIONS)) {
      outlet.announce(Job.announced("load", "d", path, Part.WHOLE), path, files.paths());
      Plan plan = Work.planOf(path, false, Part.WHOLE, Inputs.ofValues(files, Part.WHOLE));
      try (Output output = outlet.open(plan, Work.CORES)) {
        output.write(output.commit(() -> Work.MARK), (_, _) -> 1);
      }
    }
  }
}
