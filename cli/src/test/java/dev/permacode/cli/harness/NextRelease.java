package dev.permacode.cli.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.testkit.Cli;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A second build of the product, as the next release might be. It has one more format level. Every
 * request and the commonest replies have a field that may be skipped, and a request and a stored
 * record have one that may not.
 */
public final class NextRelease {
  public static final int LEVEL = FormatLevel.newest() + 1;

  /** Creating a dictionary whose name starts so takes the new request. */
  public static final String NEW_REQUEST = "owned";

  /** A load whose id starts so stores the new record. */
  public static final String NEW_RECORD = "noted";

  private static final String SKIPPABLE = "@Tag(Tag.SKIPPABLE + 900)";
  private static final String HELD_BACK = "@Tag(value = 900, since = " + LEVEL + ")";
  private static final List<String> MODULES =
      List.of("core", "protocol/messages", "protocol/records");

  private final Map<Class<?>, String> sources = new HashMap<>();

  private NextRelease() {}

  /** Makes in the folder the jars of a running node's build, with the changes compiled in. */
  public static Path build(long nodePid, Path folder) throws IOException {
    NextRelease next = new NextRelease();
    next.edit(FormatLevel.class, "(int newest\\(\\) \\{\\s*return) \\d+", "$1 " + LEVEL);
    for (Class<?> message : List.of(Envelope.class, Reply.Blocks.class, Reply.Health.class)) {
      next.addField(message, SKIPPABLE, "true");
    }
    next.addField(
        CatalogRequest.Create.class, HELD_BACK, "spec.name().startsWith(\"" + NEW_REQUEST + "\")");
    next.addField(Command.Begin.class, HELD_BACK, "loadId.startsWith(\"" + NEW_RECORD + "\")");
    return linkJars(jarsOf(nodePid), next.compile(folder), folder.resolve("lib"));
  }

  /** The record's constructor keeps its form, so that no other class needs compiling again. */
  private void addField(Class<?> record, String tag, String value) throws IOException {
    String name = record.getSimpleName();
    String parameters =
        Arrays.stream(record.getRecordComponents())
            .map(
                part ->
                    part.getGenericType().getTypeName().replace('$', '.') + " " + part.getName())
            .collect(Collectors.joining(", "));
    String arguments =
        Arrays.stream(record.getRecordComponents())
            .map(part -> part.getName() + ", ")
            .collect(Collectors.joining());
    edit(
        record.getNestHost(),
        "(record " + name + "\\([^{]*)\\)([^{)]*\\{)",
        "$1, %s boolean added)$2 public %s(%s) { this(%s%s); }"
            .formatted(tag, name, parameters, arguments, value));
  }

  private void edit(Class<?> type, String pattern, String replacement) throws IOException {
    String file = "src/main/java/" + type.getName().replace('.', '/') + ".java";
    Path original =
        MODULES.stream()
            .map(module -> Cli.CHECKOUT.resolve(module).resolve(file))
            .filter(Files::exists)
            .findAny()
            .orElseThrow();
    Matcher place =
        Pattern.compile(pattern).matcher(sources.getOrDefault(type, Files.readString(original)));
    assertThat(place.results().count()).as("places in %s that match %s", file, pattern).isOne();
    sources.put(type, place.replaceFirst(replacement));
  }

  private Path compile(Path folder) throws IOException {
    Path classes = Files.createDirectories(folder.resolve("classes"));
    List<String> javac =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                classes.toString()));
    for (Map.Entry<Class<?>, String> source : sources.entrySet()) {
      Path file = folder.resolve(source.getKey().getSimpleName() + ".java");
      javac.add(Files.writeString(file, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, javac.toArray(String[]::new));
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return classes;
  }

  private static Path jarsOf(long pid) throws IOException {
    List<String> words =
        List.of(Files.readString(Path.of("/proc/" + pid + "/cmdline")).split("\0", -1));
    return Path.of(words.get(words.indexOf("-jar") + 1)).getParent();
  }

  private static Path linkJars(Path current, Path classes, Path lib) throws IOException {
    Files.createDirectories(lib);
    try (Stream<Path> files = Files.list(current)) {
      for (Path file : files.toList()) {
        Path copy = lib.resolve(file.getFileName());
        if (file.getFileName().toString().matches("permacode-.*\\.jar")) {
          replaceClasses(Files.copy(file, copy), classes);
        } else if (!file.toString().endsWith(".aot")) {
          Files.createSymbolicLink(copy, file);
        }
      }
    }
    return lib;
  }

  private static void replaceClasses(Path jar, Path classes) throws IOException {
    try (FileSystem inside = FileSystems.newFileSystem(jar);
        Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path old = inside.getPath(classes.relativize(file).toString());
        if (Files.exists(old)) {
          Files.copy(file, old, StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }
}
