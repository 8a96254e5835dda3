package dev.permacode.pipeline.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Tables run the same tasks as folders do, and must not inherit the folders' rules. */
final class DatasetSeamTest {
  private static final String FOLDERS = "dev.permacode.pipeline.folders";

  /** These do what only folders can: a file for each group, and workers' own files. */
  private static final Set<String> EXCEPTIONS =
      Set.of(
          "BitmapTask",
          "CountTask",
          "MarkBitmapsTask",
          "Groupings",
          "MadeFrom",
          "Respellings",
          "CommandsNote",
          "Guard",
          "OwnFilesLoad",
          "OwnPart",
          "WorkerRequest",
          "WorkersBitmaps");

  @Test
  void onlyTheListedClassesKnowOfFolders() {
    Set<String> users =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("dev.permacode.pipeline")
                .stream()
                .filter(type -> !isOfFolders(type))
                .filter(
                    type ->
                        type.getDirectDependenciesFromSelf().stream()
                            .anyMatch(use -> isOfFolders(use.getTargetClass())))
                .map(type -> type.getName().replaceAll(".*\\.|\\$.*", ""))
                .collect(Collectors.toSet());

    assertThat(users).containsExactlyInAnyOrderElementsOf(EXCEPTIONS);
  }

  private static boolean isOfFolders(JavaClass type) {
    return type.getPackageName().startsWith(FOLDERS);
  }
}
