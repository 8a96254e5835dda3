package dev.permacode.bench.timeline;

import dev.permacode.bench.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** All that was recorded of one load. Its folder has the command's file, and each machine's. */
public record HourRecord(CommandRun command, List<MachineRecord> machines) {
  private static final String COMMAND_FILE = "command.json";
  private static final String MACHINE_PREFIX = "machine-";

  /** When the command started and exited, in seconds since 1970, and what it reported. */
  public record CommandRun(double start, double exit, int machines, int strikes) {}

  public void write(Path folder) throws IOException {
    JsonMapper.shared().writeValue(Files.createDirectories(folder).resolve(COMMAND_FILE), command);
    for (MachineRecord machine : machines) {
      write(machine, folder);
    }
  }

  public static void write(MachineRecord machine, Path folder) throws IOException {
    Path file = Files.createDirectories(folder).resolve(MACHINE_PREFIX + machine.name() + ".json");
    JsonMapper.shared().writeValue(file, machine);
  }

  public static HourRecord read(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(COMMAND_FILE))) {
      throw new BenchException(folder + " has no " + COMMAND_FILE + ". Give an hour's folder.");
    }
    CommandRun command =
        JsonMapper.shared().readValue(folder.resolve(COMMAND_FILE), CommandRun.class);
    try (Stream<Path> files = Files.list(folder)) {
      List<MachineRecord> machines =
          files
              .filter(file -> file.getFileName().toString().startsWith(MACHINE_PREFIX))
              .sorted()
              .map(file -> JsonMapper.shared().readValue(file, MachineRecord.class))
              .toList();
      if (machines.size() != command.machines()) {
        throw new BenchException(
            "%s has the records of %d machines, and its load ran on %d."
                .formatted(folder, machines.size(), command.machines()));
      }
      return new HourRecord(command, machines);
    }
  }
}
