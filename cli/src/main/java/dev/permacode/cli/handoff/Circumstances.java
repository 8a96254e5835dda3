package dev.permacode.cli.handoff;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What /proc tells of a process. A command runs in a worker only if both have the same {@link
 * #traits}, since a worker can't take those on.
 */
record Circumstances(Path process, Map<String, String> environment, Map<String, String> status) {
  private static final List<String> STATUS =
      List.of(
          "Uid",
          "Gid",
          "Groups",
          "CapEff",
          "NoNewPrivs",
          "Seccomp",
          "TracerPid",
          "Cpus_allowed_list");
  private static final List<String> LINKS = List.of("root", "exe", "ns/mnt", "ns/net", "ns/user");
  private static final Pattern LIMITS =
      Pattern.compile(
          "(?m)^(Max (?:cpu time|file size|data size|processes|open files|address space)) +(\\S+)");

  /** The variables that the JVM reads as it starts, and the one that names the build. */
  private static final Pattern START_VARIABLES =
      Pattern.compile("PERMACODE_LIB|PERMACODE_JAVA_OPTS|\\w*JAVA\\w*_OPTIONS|LD_PRELOAD|TZ");

  private static final Path CONTROL_GROUPS = Path.of("/sys/fs/cgroup");
  private static final List<String> GROUP_LIMITS =
      List.of("memory.max", "cpu.max", "io.max", "memory.limit_in_bytes", "cpu.cfs_quota_us");
  private static final Pattern NO_LIMIT = Pattern.compile("|max.*|-1|[0-9]{19}");

  static Circumstances of(String pid) throws IOException {
    Path process = Path.of("/proc", pid);
    return new Circumstances(
        process,
        pairs(process.resolve("environ"), "\0", "="),
        pairs(process.resolve("status"), "\n", ":\t"));
  }

  private static Map<String, String> pairs(Path file, String between, String within)
      throws IOException {
    return Stream.of(new String(Files.readAllBytes(file), UTF_8).split(between))
        .map(entry -> entry.split(within, 2))
        .filter(pair -> pair.length == 2)
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (first, _) -> first));
  }

  /** Some sandboxes' kernels leave these out. */
  boolean isComplete() {
    return status.containsKey("Umask") && status.containsKey("ShdPnd");
  }

  /** A front's arguments, with those of its JVM. */
  List<String> commandLine() throws IOException {
    List<String> words =
        List.of(new String(Files.readAllBytes(process.resolve("cmdline")), UTF_8).split("\0", -1));
    return words.subList(0, words.size() - 1);
  }

  boolean isAlive() {
    return Files.exists(process.resolve("cwd"));
  }

  int umask() {
    return Integer.parseInt(Objects.requireNonNull(status.get("Umask")), 8);
  }

  Path folder() throws IOException {
    Path folder = Files.readSymbolicLink(process.resolve("cwd"));
    if (!Files.isSameFile(folder, process.resolve("cwd"))) {
      throw new IOException("its folder can't be reached by name");
    }
    return folder;
  }

  /** Its build, its rights, its view of files and the network, its limits and its priority. */
  Map<String, String> traits() throws IOException {
    Map<String, String> traits = new TreeMap<>(environment);
    traits.keySet().removeIf(START_VARIABLES.asMatchPredicate().negate());
    traits.put(
        "build",
        stampOf(Path.of(environment.getOrDefault("PERMACODE_LIB", ""), "permacode-cli.jar")));
    STATUS.forEach(name -> traits.put(name, status.getOrDefault(name, "")));
    for (String link : LINKS) {
      traits.put(link, Files.readSymbolicLink(process.resolve(link)).toString());
    }
    LIMITS
        .matcher(read("limits"))
        .results()
        .forEach(limit -> traits.put(limit.group(1), limit.group(2)));
    String stat = read("stat");
    String[] fromState = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    traits.put("nice", fromState[16]);
    traits.put("scheduling policy", fromState[38]);
    addGroupLimits(traits);
    return traits;
  }

  /** Sessions have control groups of their own, so only those with a limit count. */
  private void addGroupLimits(Map<String, String> traits) throws IOException {
    for (String line : read("cgroup").lines().toList()) {
      String[] fields = line.split(":", 3);
      Path group = Path.of(CONTROL_GROUPS.toString(), fields[1], fields[2]);
      for (; group != null && group.startsWith(CONTROL_GROUPS); group = group.getParent()) {
        for (Path file : GROUP_LIMITS.stream().map(group::resolve).filter(Files::exists).toList()) {
          String limit = Files.readString(file).strip();
          if (!NO_LIMIT.matcher(limit).matches()) {
            traits.put(file.toString(), limit);
          }
        }
      }
    }
  }

  /** What the AWS SDK reads once. */
  Map<String, String> s3Settings() throws IOException {
    Map<String, String> settings = new TreeMap<>(environment);
    settings.keySet().removeIf(name -> !name.matches("AWS_.*|(?i).*_proxy"));
    String usual = environment.getOrDefault("HOME", System.getProperty("user.home")) + "/.aws/";
    for (String file :
        List.of(
            settings.getOrDefault("AWS_CONFIG_FILE", usual + "config"),
            settings.getOrDefault("AWS_SHARED_CREDENTIALS_FILE", usual + "credentials"))) {
      settings.put(file, stampOf(process.resolve("cwd").resolve(file)));
    }
    return settings;
  }

  private static String stampOf(Path file) throws IOException {
    return Files.exists(file)
        ? new TreeMap<>(Files.readAttributes(file, "fileKey,size,lastModifiedTime")).toString()
        : "";
  }

  private String read(String name) throws IOException {
    return Files.readString(process.resolve(name), ISO_8859_1);
  }
}
