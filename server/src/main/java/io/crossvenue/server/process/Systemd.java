package io.crossvenue.server.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Tells a stop of the router's service from a shutdown of its machine, where systemd runs the router. */
final class Systemd {
    private static final Set<String> STAYING_UP = Set.of("starting", "running", "degraded");
    private static final long ANSWER_WITHIN_SEC = 2;

    private Systemd() {}

    /** False if the machine is shutting down, or if there is no telling, as in a container. */
    static boolean machineStaysUp() {
        // A shell can inherit the variable, so the router must also be systemd's own child.
        return System.getenv("INVOCATION_ID") != null
                && ProcessHandle.current()
                        .parent()
                        .filter(parent -> parent.pid() != 1)
                        .isEmpty()
                && saysItStaysUp("systemctl", "is-system-running");
    }

    static boolean saysItStaysUp(String... command) {
        try {
            Process asked = new ProcessBuilder(command).start();
            if (asked.onExit()
                    .completeOnTimeout(asked, ANSWER_WITHIN_SEC, TimeUnit.SECONDS)
                    .join()
                    .isAlive()) {
                asked.destroyForcibly();
                return false;
            }
            return STAYING_UP.contains(
                    new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip());
        } catch (IOException e) {
            return false;
        }
    }
}
