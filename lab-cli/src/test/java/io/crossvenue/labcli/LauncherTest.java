package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher's script, with programs in the place of {@code java} and {@code sleep} that never end by themselves. */
class LauncherTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String NEVER_ENDS = "while :; do /bin/sleep 0.1; done";

    @TempDir
    Path home;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKilledRouterLeavesNothingWaitingToArchiveItsClasses(boolean withItsGroup) throws Exception {
        program("sleep", NEVER_ENDS);

        killTheRouterDuring("bin/sleep 60", withItsGroup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKilledRouterEndsTheArchivingOfItsClassesAndItsFilesGo(boolean withItsGroup) throws Exception {
        program("sleep", "");

        killTheRouterDuring("ClassTour", withItsGroup);

        assertThat(home.resolve("lib")).isDirectoryNotContaining(Files::isDirectory);
    }

    @AfterEach
    void endWhatIsLeft() {
        running("").forEach(ProcessHandle::destroyForcibly);
    }

    private void killTheRouterDuring(String step, boolean withItsGroup) throws Exception {
        program("java", NEVER_ENDS);
        for (String file : List.of("lib/router.classpath", "lib/lab.classpath", "jvm/router.options")) {
            write(file, "unused");
        }
        Path launcher = Files.copy(Path.of("../crossvenue"), home.resolve("crossvenue"));
        ProcessBuilder builder = new ProcessBuilder("setsid", "bash", launcher.toString(), "router");
        builder.environment().put("JAVA_HOME", home.toString());
        builder.environment().put("PATH", home.resolve("bin") + ":" + System.getenv("PATH"));
        Process router = builder.start();
        await().atMost(PATIENCE).until(() -> !running(step).isEmpty());

        new ProcessBuilder("bash", "-c", "kill -9 -- " + (withItsGroup ? -router.pid() : router.pid()))
                .start()
                .waitFor();

        await().atMost(PATIENCE).untilAsserted(() -> assertThat(running("")).isEmpty());
    }

    private List<ProcessHandle> running(String step) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info()
                        .commandLine()
                        .filter(line -> line.contains(home + "/") && line.contains(step))
                        .isPresent())
                .toList();
    }

    private void program(String name, String script) throws IOException {
        assertThat(write("bin/" + name, "#!/bin/sh\n" + script).toFile().setExecutable(true))
                .isTrue();
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(home.resolve(name).getParent());
        return Files.writeString(home.resolve(name), text);
    }
}
