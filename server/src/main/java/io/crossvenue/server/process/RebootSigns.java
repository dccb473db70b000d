package io.crossvenue.server.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Tells a router that is being stopped whether its witness is about to be erased. With no sign of that, it is taken to last. */
final class RebootSigns {
    /** An operator's word that a reboot follows. It is a file beside the witnesses, so that the reboot withdraws it. */
    static final String MARK = "crossvenue-rebooting";

    private static final long ANSWER_WITHIN_SEC = 2;

    private RebootSigns() {}

    static boolean any(Path witnessDir) {
        return Files.exists(witnessDir.resolve(MARK))
                || endsWithContainer(witnessDir)
                || says("stopping", "systemctl", "is-system-running")
                || says(". [06]", "runlevel");
    }

    /** A container ends with its first process, and takes along the memory that its runtime mounted as "shm". */
    private static boolean endsWithContainer(Path witnessDir) {
        try {
            return ProcessHandle.current().pid() == 1
                    && Files.getFileStore(witnessDir).name().equals("shm");
        } catch (IOException e) {
            return false;
        }
    }

    static boolean says(String pattern, String... command) {
        try {
            Process asked = new ProcessBuilder(command).start();
            if (asked.onExit()
                    .completeOnTimeout(asked, ANSWER_WITHIN_SEC, TimeUnit.SECONDS)
                    .join()
                    .isAlive()) {
                asked.destroyForcibly();
                return false;
            }
            return new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                    .strip()
                    .matches(pattern);
        } catch (IOException e) {
            return false;
        }
    }
}
