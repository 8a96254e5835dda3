package dev.permacode.records.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.wire.Codec;
import dev.permacode.records.Command;
import dev.permacode.records.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class Format1Test {
  /** The first release wrote the file, with a different number in each field. */
  @Test
  void everyCommandOfFormatOneIsRead() throws IOException {
    Format1.Head head = new Format1.Head(2, 3, 4);
    Format1.Layout layout =
        new Format1.Layout(
            new Format1.Spec(5, "users", 6, 2, 1, 63, 7),
            8,
            new int[] {9, 10},
            List.of(new Format1.Move(1, 10, 11)),
            new int[] {10, 9});
    List<Format1.LogEntry> written =
        List.of(
            new Format1.Found(1),
            new Format1.Admit(-2, new Format1.Address("db", 7000), "r"),
            new Format1.Drain(3),
            new Format1.Create(layout),
            new Format1.Begin(5, "é", 2),
            new Format1.Abort(9),
            new Format1.Commit(
                1, head, 5, new long[] {6}, 7, new int[] {8}, new int[] {300}, new long[] {-1}),
            new Format1.Place(1, head, layout),
            new Format1.Halt("why"));
    List<Command> read =
        Files.readAllLines(Path.of("src/test/resources/format-1-commands.hex")).stream()
            .map(hex -> Frame.decode(Command.class, HexFormat.of().parseHex(hex), "The log"))
            .toList();
    assertThat(read)
        .map(command -> command.getClass().getSimpleName())
        .isEqualTo(written.stream().map(entry -> entry.getClass().getSimpleName()).toList());
    assertThat(read)
        .usingRecursiveComparison()
        .isEqualTo(
            written.stream()
                .map(
                    entry ->
                        Codec.decode(Command.class, Codec.encode(Format1.LogEntry.class, entry)))
                .toList());
  }
}
