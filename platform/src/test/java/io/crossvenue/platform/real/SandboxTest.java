package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SandboxTest {
    @Test
    void aTaskThatFailsInASandboxIsReportedAndTheProcessLives() {
        Sandbox sandbox = new Sandbox("throwaway");
        try (RealHost host = CompletableFuture.supplyAsync(RealHost::new, task -> new Thread(sandbox, task).start())
                .join()) {
            host.newLoop("doomed").execute(() -> {
                throw new IllegalStateException("a bug");
            });

            assertThat(sandbox.failure().join()).hasRootCauseMessage("a bug");
        }
    }
}
