package io.crossvenue.labcli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.crossvenue.lab.cluster.ClassPaths;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.crossvenue");

    private static final DescribedPredicate<JavaAccess<?>> THE_REAL_WORLD = DescribedPredicate.describe(
            "a clock, a thread, an unseeded random number, a socket or a file",
            access -> access.getTarget().getFullName().matches("""
                    (?x) java\\.lang\\.(System\\.(nanoTime|currentTimeMillis|getenv|out|err)|Thread|Math\\.random).*
                    | java\\.time\\.(Clock\\.system|\\w+\\.now).*
                    | java\\.util\\.(Timer|Random\\.<init>\\(\\)|UUID\\.random|concurrent\\.(Executors|ThreadLocalRandom|ForkJoinPool)).*
                    | java\\.(net\\.\\w*Socket|io\\.File|nio\\.file\\.Files|nio\\.channels\\.\\w*(File|Socket)Channel).*
                    | io\\.crossvenue\\.platform\\.real\\..*
                    """));

    private static String in(String name) {
        return "io.crossvenue." + name + "..";
    }

    /** Each module's package, and the modules that it may use. */
    private static final Map<String, String> USES = Map.ofEntries(
            entry("core", ""),
            entry("platform", ""),
            entry("replication", "platform"),
            entry("fix", "platform"),
            entry("adapter", "core platform"),
            entry("venuefix", "core platform fix adapter"),
            entry("venuekalshi", "core platform adapter"),
            entry("router", "core platform replication adapter"),
            entry("config", "core platform replication adapter router"),
            entry("api", "core platform replication fix router config"),
            entry("client", "core config api"),
            entry("server", "core platform replication adapter router config api client"),
            entry("virtual", "platform"),
            entry("venue", "platform fix venuefix venuekalshi"));

    private static final List<String> LAB = List.of("virtual", "venue", "lab", "labcli", "testkit");

    @Test
    void dependenciesBetweenModulesPointOneWay() {
        USES.forEach((module, uses) -> noClasses()
                .that()
                .resideInAPackage(in(module))
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "io\\.crossvenue\\.(?!(" + (module + " " + uses).strip().replace(' ', '|') + ")\\.).*")
                .check(CODE));
        noClasses()
                .that()
                .resideOutsideOfPackage(in("labcli"))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(in("labcli"))
                .check(CODE);
    }

    @Test
    void aSimulatedVenueSharesOnlyWireFormatsWithTheRouter() {
        noClasses()
                .that()
                .resideInAnyPackage(in("venue"), in("venuefix.orders"), in("venuefix.feed"), in("venuekalshi.wire"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(in("core"), in("adapter"), "io.crossvenue.venuefix", "io.crossvenue.venuekalshi")
                .check(CODE);
    }

    /** The launcher gives a router what the server module depends on, and the lab gives it its own class path less itself. */
    @Test
    void aRoutersClassPathHoldsNothingOfTheLab() throws IOException {
        for (String classPath :
                List.of(Files.readString(Path.of("../server/target/classpath")), ClassPaths.of("router"))) {
            List<String> entries = List.of(classPath.split(File.pathSeparator));
            Set<String> modules = new TreeSet<>();
            for (String entry : entries) {
                try (URLClassLoader contents =
                        new URLClassLoader(new URL[] {Path.of(entry).toUri().toURL()}, null)) {
                    Stream.concat(USES.keySet().stream(), LAB.stream())
                            .filter(name -> contents.findResource("io/crossvenue/" + name + "/") != null)
                            .forEach(modules::add);
                }
            }
            assertThat(modules).contains("router", "venuefix", "venuekalshi").doesNotContainAnyElementsOf(LAB);
        }
    }

    @Test
    void noTwoClassesHaveOneName() {
        assertThat(CODE.stream()
                        .filter(JavaClass::isTopLevelClass)
                        .map(JavaClass::getSimpleName)
                        .filter(name -> !name.equals("package-info")))
                .doesNotHaveDuplicates();
    }

    @Test
    void theCoreHasNoInputOutputThreadsOrClock() {
        classes()
                .that()
                .resideInAPackage(in("core"))
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        in("core"),
                        "java.lang..",
                        "java.math",
                        "java.nio.charset",
                        "java.util",
                        "java.util.function",
                        "java.util.stream",
                        "java.util.regex",
                        "org.agrona.collections",
                        "org.jspecify..")
                .check(CODE);
        noClasses()
                .that()
                .resideInAPackage(in("core"))
                .should()
                .accessTargetWhere(THE_REAL_WORLD)
                .check(CODE);
    }

    @Test
    void whatTheSimulatorRunsReachesTheWorldOnlyThroughItsHost() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        in("fix"),
                        in("venuefix"),
                        in("venuekalshi"),
                        in("replication"),
                        in("venue"),
                        in("router"),
                        in("lab.traffic"),
                        in("lab.client"))
                .and()
                .resideOutsideOfPackages(in("replication.probe"))
                .and()
                .haveNameNotMatching(".*\\.(RocksTables|RocksLibrary|VenueProcess|ControlServer|KeyFile).*")
                .should()
                .accessTargetWhere(THE_REAL_WORLD)
                .check(CODE);
    }

    @Test
    void readsCannotReachWhatALeaderHasOnlyProposed() {
        noClasses()
                .that()
                .resideInAPackage(in("router.shard.reads"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(in("core.lead"), in("router.shard.leader"))
                .check(CODE);
        noClasses()
                .that()
                .resideInAPackage(in("router.shard.reads"))
                .and()
                .doNotHaveSimpleName("CommittedLedger")
                .should()
                .dependOnClassesThat()
                .haveSimpleName("Ledger")
                .check(CODE);
    }

    @Test
    void noStateIsSharedBetweenSimulatedProcesses() {
        fields().that().areStatic().should().beFinal().check(CODE);
    }

    @Test
    void baselinePoliciesCanBeReachedOnlyFromTheSimulator() {
        noClasses()
                .that()
                .resideOutsideOfPackages(in("lab.policy"), in("lab.sim"))
                .and()
                .haveNameNotMatching(".*\\.SimCommand.*")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(in("lab.policy"))
                .check(CODE);
    }

    @Test
    void theAuditSharesNoCodeWithWhatItJudges() {
        noClasses()
                .that()
                .resideInAPackage(in("lab.audit"))
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.crossvenue\\.(?!lab\\.audit\\.).*")
                .check(CODE);
    }

    @Test
    void noTwoPackagesDependOnEachOther() {
        slices().matching("io.crossvenue.(**)").should().beFreeOfCycles().check(CODE);
    }
}
