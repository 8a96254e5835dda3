package dev.permacode.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a newcomer finds the way by: the manual's links, the journal's contents and overviews. */
final class SignpostsTest {
  private static final String LINK = "]\\((?![a-z]+://)([^)]+)\\)";

  @Test
  void everyLinkInTheManualLeadsToAFileAndAHeading() throws IOException {
    List<Path> pages = new ArrayList<>(pagesIn("docs"));
    Stream.of("README.md", "CHANGELOG.md", "journal/README.md")
        .forEach(name -> pages.add(Cli.CHECKOUT.resolve(name)));
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      for (String link : matches(LINK, page)) {
        String[] parts = link.split("#", -1);
        Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
        if (Files.notExists(target) || (parts.length > 1 && !anchors(target).contains(parts[1]))) {
          broken.add(page.getFileName() + ": " + link);
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void theJournalsContentsNameEachOfItsPages() throws IOException {
    assertThat(pagesIn("journal"))
        .map(page -> page.getFileName().toString())
        .filteredOn(name -> !name.equals("README.md"))
        .isNotEmpty()
        .isSubsetOf(matches(LINK, Cli.CHECKOUT.resolve("journal/README.md")));
  }

  @Test
  void everyPackageHasAnOverviewThatNamesOnlyItsOwnClasses() throws IOException {
    List<Path> missing = new ArrayList<>();
    for (String module : matches("<module>(.*)</module>", Cli.CHECKOUT.resolve("pom.xml"))) {
      for (Path folder : packagesOf(module)) {
        Path overview = folder.resolve("package-info.java");
        if (Files.exists(overview)) {
          matches("\\{@link[\\s*]+(\\w+)}", overview).stream()
              .map(name -> folder.resolve(name + ".java"))
              .filter(Files::notExists)
              .forEach(missing::add);
        } else {
          missing.add(overview);
        }
      }
    }
    assertThat(missing).isEmpty();
  }

  private static List<Path> packagesOf(String module) throws IOException {
    Path sources = Cli.CHECKOUT.resolve(module).resolve("src/main/java");
    if (Files.notExists(sources)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(sources)) {
      return files.filter(Files::isRegularFile).map(Path::getParent).distinct().toList();
    }
  }

  private static List<Path> pagesIn(String folder) throws IOException {
    try (Stream<Path> files = Files.list(Cli.CHECKOUT.resolve(folder))) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> anchors(Path page) throws IOException {
    return matches("(?m)^#+ (.*)", page).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> matches(String pattern, Path file) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
