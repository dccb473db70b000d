package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.audit.AuditFiles;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.DeskChange;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No hash finds a part of a key, so the audit trail must keep no text that was cut. */
@Timeout(120)
class KeysInMessagesTest {
    private static final String UNUSED_KEY = "q8ZfK2mXw7Lp4vT9'cB1nY6hJ3dS5gA0e,RuIoK2mXw7Lp4vT9cB1nY6hJ3dS5gA0eRuIo";

    private final Bench bench = new Bench();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 175, 186, 200, 240, 300})
    void noPartOfAKeyIsKeptWhereverItLiesInAField(int offset) throws Exception {
        String value = "x".repeat(offset) + UNUSED_KEY;

        String trail = trailOf(
                "D 11=a|" + BUY_100.replace("RAIN", value),
                "D 11=b|" + BUY_100 + "|100=" + value,
                "D 11=c|" + BUY_100 + "|58=" + value,
                "D 11=" + value + "|" + BUY_100,
                "F 11=d|41=" + value + "|55=RAIN|54=1",
                "q 11=e|530=1|55=" + value,
                "H 11=f|54=1|55=" + value);

        assertThat(trail).contains("fix-answer", "[a key]").doesNotContain("K2mX");
    }

    @Test
    void aRequestIsKeptWhole() throws Exception {
        String fields = "453=2|448=one|448=two|58=" + "a long note ".repeat(30);

        assertThat(trailOf("D 11=a|" + BUY_100 + "|" + fields)).contains(fields);
    }

    /** Each message is its type, a space and its fields. */
    private String trailOf(String... messages) throws Exception {
        bench.cluster.revise(new DeskChange.AddKey("alice", Keys.hash(UNUSED_KEY)));
        try (AuditFiles files = new AuditFiles(folder, folder.resolve("run"), () -> 0)) {
            bench.trail = files;
            RawTrader engine = bench.logOn("alice");
            for (String message : messages) {
                engine.send(message.substring(0, 1), message.substring(2) + "|60=" + engine.time(0));
                bench.pass(1);
            }
        }
        while (Files.size(folder.resolve("run")) == 0) {
            Thread.sleep(10);
        }
        return Files.readString(folder.resolve("1970-01-01.jsonl"));
    }
}
