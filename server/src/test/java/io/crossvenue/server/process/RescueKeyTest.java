package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.config.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RescueKeyTest {
    @Test
    void theKeyInABackupOutlivesOneRenewalAndNotTwo(@TempDir Path data) throws IOException {
        RescueKey key = new RescueKey(data);
        String backedUp = hashIn(data);

        key.renew();
        assertThat(key.hasHash(backedUp)).isTrue();
        key.renew();

        assertThat(key.hasHash(backedUp)).isFalse();
        assertThat(key.hasHash(hashIn(data))).isTrue();
    }

    @Test
    void theSavedKeyGoesOnWorkingWhileNoOtherCanBeSaved(@TempDir Path folder) throws IOException {
        Path data = Files.createDirectory(folder.resolve("data"));
        RescueKey key = new RescueKey(data);
        Path away = Files.move(data, folder.resolve("away"));

        key.renew();
        key.renew();

        assertThat(key.hasHash(hashIn(away))).isTrue();
    }

    private static String hashIn(Path data) throws IOException {
        return Keys.hash(Files.readString(data.resolve("rescue.key")).strip());
    }
}
