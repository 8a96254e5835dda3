package dev.permacode.iceberg;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

final class FoldersApartTest {
  @Test
  void tablesKnowNoneOfTheFoldersRules() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.permacode.pipeline.folders..")
        .check(new ClassFileImporter().importPackages("dev.permacode.iceberg"));
  }
}
