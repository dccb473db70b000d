package io.crossvenue.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.util.List;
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

    @Test
    void dependenciesBetweenModulesPointOneWay() {
        LayeredArchitecture modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module :
                List.of("core", "platform", "virtual", "wire", "replication", "venue", "router", "api", "lab", "cli")) {
            modules = modules.layer(module).definedBy(in(module));
        }
        modules.whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("platform")
                .mayNotAccessAnyLayer()
                .whereLayer("virtual")
                .mayOnlyAccessLayers("platform")
                .whereLayer("wire")
                .mayOnlyAccessLayers("platform")
                .whereLayer("replication")
                .mayOnlyAccessLayers("platform")
                .whereLayer("venue")
                .mayOnlyAccessLayers("platform", "wire")
                .whereLayer("router")
                .mayOnlyAccessLayers("core", "platform", "wire", "replication")
                .whereLayer("api")
                .mayOnlyAccessLayers("core", "platform", "wire", "replication", "router")
                .whereLayer("cli")
                .mayNotBeAccessedByAnyLayer()
                .check(CODE);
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
                        "java.util",
                        "java.util.function",
                        "java.util.stream",
                        "java.util.regex",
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
                        in("wire"), in("replication"), in("venue"), in("router"), in("lab.traffic"), in("lab.client"))
                .and()
                .resideOutsideOfPackages(in("router.config"), in("replication.probe"))
                .and()
                .haveNameNotMatching(".*\\.(RocksTables|VenueProcess|ControlServer).*")
                .should()
                .accessTargetWhere(THE_REAL_WORLD)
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
