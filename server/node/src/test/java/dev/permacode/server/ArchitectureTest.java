package dev.permacode.server;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import dev.permacode.testkit.Ports;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The simulator can replay a seed only if protocol code meets the world through core.env alone. */
class ArchitectureTest {
  private static final String STORAGE = "dev.permacode.storage";

  /** These connect the protocol to a real machine, or give defaults that the simulator replaces. */
  private static final Set<String> EDGES =
      Set.of(
          "SystemScheduler",
          "InOrder",
          "BusyThreads",
          "LowThread",
          "ReadsFirst",
          "ProcessorShare",
          "Compilers",
          "LocalDisk",
          "DirectDisk",
          "Headroom",
          "DirectFile",
          "DirectReader",
          "NodeProcess",
          "LocationStore",
          "FirstFormat",
          "RatisSegments",
          "PortSecurity",
          "Credential.read",
          "Identity.checkDates",
          "Permacode.connect",
          "ClientOptions.defaults",
          "LoadOptions.defaults",
          "NodeOptions.defaults");

  private static final Pattern REAL_WORLD =
      Pattern.compile(
          """
          java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)
          | java\\.time\\.(Clock\\..* | .*\\.now)
          | java\\.lang\\.(Thread|Runtime|ProcessBuilder)\\..*
          | .*\\.(wait|parallelStream|parallelSort) | java\\.util\\.stream\\..*\\.parallel
          | java\\.util\\.concurrent\\.(Executors|.*Pool.*|.*Latch|Semaphore|.*Blocking.*|locks\\..*)\\..*
          | java\\.util\\.concurrent\\.CompletableFuture\\.(get|orTimeout|completeOnTimeout|delayedExecutor)
          | java\\..*Random\\..* | .*\\.(random|randomUUID|shuffle)
          | java\\.io\\.(File|FileInputStream|FileOutputStream|RandomAccessFile)\\..*
          | java\\.nio\\.(file\\.Files|channels)\\..* | java\\.net\\.(?!URLEncoder).* | dev\\.permacode\\.net\\..*
          | dev\\.permacode\\..*\\.(SystemScheduler|ReadsFirst|ProcessorShare|Compilers|LocalDisk|DirectDisk|FirstFormat)\\..*
          """,
          Pattern.COMMENTS);

  private static final ArchRule RULE =
      noClasses()
          .should()
          .accessTargetWhere(
              describe(
                  "protocol code uses a real clock, thread, random source, socket or file",
                  access -> isRealWorld(access) && !isAtAnEdge(access)));

  private static boolean isRealWorld(JavaAccess<?> access) {
    return REAL_WORLD.matcher(access.getTargetOwner().getName() + "." + access.getName()).matches();
  }

  private static boolean isAtAnEdge(JavaAccess<?> access) {
    JavaClass origin = access.getOriginOwner();
    String name = origin.getEnclosingClass().orElse(origin).getSimpleName();
    return EDGES.contains(name) || EDGES.contains(name + "." + access.getOrigin().getName());
  }

  @Test
  void protocolCodeUsesNoRealClockThreadChanceOrFile() {
    JavaClasses product =
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(
                "dev.permacode.core",
                "dev.permacode.client",
                "dev.permacode.storage",
                "dev.permacode.consensus",
                "dev.permacode.server");
    assertThat(product).extracting(JavaClass::getSimpleName).contains("Load", "Slab", "Spool");
    RULE.check(product);
  }

  @Test
  void theNodeKnowsOfStorageOnlyItsFolderAndWhatHoldingsGivesIt() {
    JavaClasses product =
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(STORAGE, "dev.permacode.server");
    Set<JavaClass> front = new HashSet<>();
    for (String entrance : List.of("Holdings", "DirectDisk", "Headroom", "RecordFile")) {
      addWithSignatures(product.get(STORAGE + "." + entrance), front);
    }

    assertThat(front)
        .extracting(JavaClass::getSimpleName)
        .contains("Finder")
        .doesNotContain("PackFile", "Slab", "Run", "SegmentProof");
    noClasses()
        .that()
        .resideInAPackage("dev.permacode.server..")
        .should()
        .dependOnClassesThat(
            describe(
                "lie behind Holdings",
                it -> isOfStorage(it) && !front.contains(it.getBaseComponentType())))
        .check(product);
  }

  private static boolean isOfStorage(JavaClass type) {
    return type.getPackageName().startsWith(STORAGE);
  }

  private static void addWithSignatures(JavaClass type, Set<JavaClass> found) {
    if (isOfStorage(type) && found.add(type)) {
      type.getMethods().stream()
          .filter(method -> method.getModifiers().contains(JavaModifier.PUBLIC))
          .flatMap(method -> method.getAllInvolvedRawTypes().stream())
          .forEach(each -> addWithSignatures(each, found));
    }
  }

  @Test
  void theRuleCatchesCodeThatDoes() {
    JavaClasses offender = new ClassFileImporter().importClasses(LocalNodes.class, Ports.class);
    assertThat(String.join("\n", RULE.evaluate(offender).getFailureReport().getDetails()))
        .contains("nanoTime", "Thread.sleep", "ThreadLocalRandom", "ServerSocket");
  }
}
