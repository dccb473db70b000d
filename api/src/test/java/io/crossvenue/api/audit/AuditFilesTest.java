package io.crossvenue.api.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

@Timeout(60)
@Tag("slow")
class AuditFilesTest {
    private static final String KEY = "a/chosen=key-of-anns";
    private static final long ROOMY = Long.MAX_VALUE;
    private static final long DAY = TimeUnit.DAYS.toMicros(1);
    private static final Desk DESK = Desk.EMPTY.after(new Revision(
            1,
            0,
            "init",
            1,
            new DeskChange.PutTraders(List.of(new Trader("ann", Role.TRADER, List.of(Keys.hash(KEY)), Limits.UNSET)))));

    @TempDir
    Path home;

    private final AtomicLong clock = new AtomicLong(DAY);
    private final AtomicLong nowNs = new AtomicLong();

    @Test
    void eachDayHasAFileAndNoKeyIsInIt() throws Exception {
        try (AuditFiles trail = open(ROOMY)) {
            trail.add(entry(KEY, 0, "{\"account\":\"" + KEY + "\",\"id\":\"x" + Keys.newKey() + "\"}"));
            await("1970-01-02", "account");
            clock.set(2 * DAY);
            trail.add(entry(KEY, 0, "tomorrow"));
        }

        assertThat(file("1970-01-02"))
                .content()
                .contains("\"start\"", "\"trader\":\"ann\"", "x[a key]")
                .doesNotContain(KEY, "cv_", "gap");
        assertThat(file("1970-01-03")).content().contains("tomorrow", "\"stop\"");
    }

    @Test
    void aChosenKeyIsHiddenInsideALongerWordAndAWrongKeyHidesNothing() {
        try (AuditFiles trail = open(ROOMY)) {
            trail.add(entry(KEY, 0, "order-" + KEY + "7"));
            trail.add(entry("an-ordinary-long-word", 0, KEY + KEY + " an-ordinary-long-word"));
        }

        assertThat(file("1970-01-02")).content().contains("order-[a key]7", "\"[a key] an-ordinary-long-word");
    }

    @Test
    void soIsOneThatIsEscapedOrCutShortOrAboutToBeSet() {
        try (AuditFiles trail = open(ROOMY)) {
            trail.add(entry(KEY, 0, "?contract=a%2Fchosen%3Dkey-of-anns&side=buy"));
            trail.add(entry(KEY, 0, "<a\\/chosen=key-of-anns>"));
            trail.add(entry(KEY, 0, "not 'a/chosen=key-of-an...'"));
            trail.add(entry(KEY, 0, "{\"key\": \"the-\\\"next-chosen-one\", \"role\": \"trader\"}"));
        }

        assertThat(file("1970-01-02"))
                .content()
                .contains("=[a key]&side", "<[a key]>", "'[a key]...'", "role")
                .doesNotContain("chosen");
    }

    @Test
    void aChosenKeyThatNobodyHasUsedIsHiddenAsAValue() {
        try (AuditFiles trail = open(ROOMY)) {
            trail.add(entry("wrong", 0, "{\"account\":\"" + KEY + "\"}"));
        }

        assertThat(file("1970-01-02")).content().contains("[a key]").doesNotContain(KEY);
    }

    @Test
    void aCrashIsAGapAndACleanStopIsNot() throws Exception {
        open(ROOMY).close();
        open(ROOMY).close();
        assertThat(file("1970-01-02")).content().doesNotContain("gap");

        Files.writeString(file("1970-01-02"), "{\"cut sho", StandardOpenOption.APPEND);
        open(ROOMY).close();

        assertThat(Files.readAllLines(file("1970-01-02")).get(5))
                .startsWith("{\"time\"")
                .contains("gap", "did not stop cleanly");
    }

    @Test
    void whatAStalledWriterHasNoRoomForIsCounted() throws Exception {
        try (AuditFiles trail = open(ROOMY)) {
            CompletableFuture<Boolean> resumed = stall(trail);
            IntStream.range(0, AuditFiles.KEYLESS_MAX + 3).forEach(n -> trail.add(entry("wrong", 0, "keyless")));
            trail.add(entry(KEY, AuditBacklog.BYTES_MAX / 2, "large"));
            trail.add(entry(KEY, 0, "dropped"));
            resumed.complete(true);
            await("1970-01-02", "gap");
        }

        assertThat(file("1970-01-02"))
                .content()
                .contains("large", "\"lines\":4")
                .doesNotContain("dropped");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void tradersWhoFloodAStalledWriterCostAnotherNeitherALineNorItsTerms(int flooders) throws Exception {
        List<Trader> traders = IntStream.range(0, flooders)
                .mapToObj(n -> new Trader("T" + n, Role.TRADER, List.of(Keys.hash("key " + n)), Limits.UNSET))
                .toList();
        Desk desk = Desk.of(new DeskChange.PutTraders(traders));
        try (AuditFiles trail = open(ROOMY)) {
            CompletableFuture<Boolean> resumed = stall(trail);
            for (int n = 0; n < 200_000; n++) {
                String hash = traders.get(n % flooders).keyHashes().get(0);
                trail.add(new AuditEntry(
                        DAY,
                        "http",
                        desk,
                        hash,
                        AuditEntry.senderOf(hash, desk),
                        "",
                        "",
                        n < 1_000 ? 60_000 : 500,
                        (out, scrub) -> {}));
            }
            IntStream.range(0, 40).forEach(n -> trail.add(entry(KEY, 1_000, "anns order")));
            resumed.complete(true);
        }
        await("1970-01-02", "\"stop\"");

        assertThat(Files.readAllLines(file("1970-01-02")))
                .filteredOn(line -> line.contains("anns order"))
                .hasSize(40);
    }

    @Test
    void nobodysLineWaitsForAllOfAnothers() throws Exception {
        try (AuditFiles trail = open(ROOMY)) {
            CompletableFuture<Boolean> resumed = stall(trail);
            IntStream.range(0, 1_000).forEach(n -> trail.add(entry(KEY, 0, "flood")));
            trail.add(new AuditEntry(
                    DAY,
                    "http",
                    DESK,
                    AuditEntry.RESCUE_KEY,
                    AuditEntry.senderOf(AuditEntry.RESCUE_KEY, DESK),
                    "",
                    "",
                    0,
                    (out, scrub) -> {}));
            resumed.complete(true);
            await("1970-01-02", AuditEntry.RESCUE_KEY);
        }

        assertThat(Files.readAllLines(file("1970-01-02")).subList(0, 132))
                .anyMatch(line -> line.contains(AuditEntry.RESCUE_KEY));
    }

    @Test
    void aTurnThatRunsOutOfTimeSearchesNoMoreCostlyTextsAndWritesEveryLine() {
        String costly = "x".repeat(2_000);
        try (AuditFiles trail = open(ROOMY)) {
            trail.add(entry(KEY, 0, "").with(0, (out, scrub) -> {
                out.text("first", scrub.apply(costly));
                nowNs.addAndGet(TimeUnit.MILLISECONDS.toNanos(400));
                out.text("second", scrub.apply(costly)).text("id", scrub.apply("an-ordinary-long-word"));
            }));
            trail.add(entry(KEY, 100, "an order"));
        }

        assertThat(file("1970-01-02"))
                .content()
                .contains("\"first\":\"" + costly, "\"second\":\"[a key]\"", "an-ordinary-long-word", "an order");
    }

    /** A sync also closes the file, so a line that follows one goes to a new file if the old has been moved. */
    @Test
    void itSyncsByTheClockEvenInTheMiddleOfALongTurn() {
        File moved = home.resolve("moved").toFile();
        try (AuditFiles trail = open(ROOMY)) {
            CompletableFuture<Boolean> resumed = stall(trail);
            trail.add(entry(KEY, 0, "").with(60_000, (out, scrub) -> {
                nowNs.addAndGet(TimeUnit.MILLISECONDS.toNanos(250));
                out.text("terms", "slow");
            }));
            trail.add(entry(KEY, 0, "")
                    .with(
                            60_000,
                            (out, scrub) -> out.text(
                                    "terms",
                                    "next " + file("1970-01-02").toFile().renameTo(moved))));
            resumed.complete(true);
        }

        assertThat(moved).content().contains("slow").doesNotContain("next");
        assertThat(file("1970-01-02")).content().contains("next true");
    }

    private static CompletableFuture<Boolean> stall(AuditFiles trail) {
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        trail.add(new AuditEntry(
                DAY,
                "http",
                DESK,
                Keys.hash(KEY),
                AuditEntry.senderOf(Keys.hash(KEY), DESK),
                KEY,
                "",
                0,
                (out, scrub) -> {
                    stalled.complete(true);
                    resumed.join();
                }));
        stalled.join();
        return resumed;
    }

    @Test
    void whatCannotBeWrittenIsCountedOnceTheDiskWorks() throws Exception {
        Files.createFile(home.resolve("audit"));
        try (AuditFiles trail = open(ROOMY)) {
            for (int n = 0; n < 2; n++) {
                CompletableFuture<Boolean> tried = new CompletableFuture<>();
                trail.add(
                        new AuditEntry(DAY, "try" + n, DESK, "", "", "", "", 0, (out, scrub) -> tried.complete(true)));
                tried.join();
            }
            Files.delete(home.resolve("audit"));
            await("1970-01-02", "gap");
        }

        assertThat(file("1970-01-02")).content().contains("\"start\"").doesNotContain("try0");
    }

    @Test
    void itLeavesTheLastOfTheDiskToTheLog() {
        open(AuditFolder.FREE_BYTES_MIN - 1).close();

        assertThat(home.resolve("audit")).isEmptyDirectory();
    }

    @Test
    void aRunThatCouldWriteNothingLeavesAGapThoughItStoppedCleanly() throws Exception {
        open(Long.MAX_VALUE).close();
        open(Long.MAX_VALUE).close();
        try (AuditFiles full = open(0)) {
            full.add(entry("any key", 1, "lost"));
        }
        open(Long.MAX_VALUE).close();

        try (Stream<Path> files = Files.list(home.resolve("audit"))) {
            assertThat(Files.readString(files.findAny().orElseThrow())).containsOnlyOnce("gap");
        }
    }

    @Test
    void aDiskThatHangsCountsAsFailingUntilItAnswers() throws InterruptedException {
        CompletableFuture<Long> freeBytes = new CompletableFuture<>();
        try (AuditFiles trail = new AuditFiles(
                home.resolve("audit"), home.resolve("audit.run"), clock::get, freeBytes::join, System::nanoTime)) {
            while (!trail.failing()) {
                Thread.sleep(10);
            }
            freeBytes.complete(ROOMY);
            while (trail.failing()) {
                Thread.sleep(10);
            }
        }

        assertThat(file("1970-01-02")).content().contains("start");
    }

    @Test
    void soDoesARunThatARestoreHasRemoved() throws Exception {
        open(Long.MAX_VALUE).close();
        Path file = home.resolve("audit").toFile().listFiles()[0].toPath();
        byte[] backup = Files.readAllBytes(file);
        byte[] mark = Files.readAllBytes(home.resolve("audit.run"));
        try (AuditFiles later = open(Long.MAX_VALUE)) {
            later.add(entry("any key", 1, "lost"));
            await(file.getFileName().toString().replace(".jsonl", ""), "lost");
        }

        Files.write(file, backup);
        Files.write(home.resolve("audit.run"), mark);
        open(Long.MAX_VALUE).close();

        assertThat(file).content().contains("gap");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "chmod -R go-rwx .",
                "chown -R $(id -u) .",
                "mv audit elsewhere && ln -s elsewhere audit",
                "cp -R audit elsewhere && rm -r audit && ln -s elsewhere audit",
                "mkdir away && mv audit* away && mv away/* .",
                "mkdir away && mv audit/* away"
            })
    void filesThatWereMovedOrGivenAnotherOwnerOrModeAreNoGap(String command) throws Exception {
        runToItsEnd();
        shell(command);
        runToItsEnd();

        assertThat(file("1970-01-02")).content().contains("start").doesNotContain("gap");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mkdir aside && mv audit* aside && cp -a backup/* .",
                "mkdir aside && mv audit* aside && cp -a backup/audit.* .",
                "cp -a backup/* .",
                "cp -a backup/audit ."
            })
    void aRestoreIsAGapHoweverItIsCopied(String command) throws Exception {
        runToItsEnd();
        shell("mkdir backup && cp -a audit* backup");
        runToItsEnd();
        shell(command);
        runToItsEnd();
        runToItsEnd();

        assertThat(file("1970-01-02")).content().containsOnlyOnce("gap");
    }

    /** Copying over the mark keeps its inode, as a file system does that hands a deleted file's number out again. */
    @Test
    @ExpectedToFail(
            value = "only its inode tells the mark from a backup's",
            withExceptions = MultipleFailuresError.class)
    void soIsOneWhoseMarkGetsTheSameInode() throws Exception {
        runToItsEnd();
        shell("mkdir backup && cp -a audit* backup");
        runToItsEnd();
        shell("rm -r audit audit.run.* && cp -a backup/* .");
        runToItsEnd();

        assertSoftly(softly -> softly.assertThat(file("1970-01-02")).content().contains("gap"));
    }

    @Test
    @ExpectedToFail(
            value = "a folder that has moved to another file system is a copy, like a restored one",
            withExceptions = MultipleFailuresError.class)
    void aMoveToAnotherFileSystemIsNoGap() throws Exception {
        runToItsEnd();
        shell("mkdir old && mv audit* old && cp -a old/* .");
        runToItsEnd();

        assertSoftly(softly -> softly.assertThat(file("1970-01-02")).content().doesNotContain("gap"));
    }

    @Test
    void zerosThatAPowerCutLeftAreAGapAndSpoilNoLaterLine() throws Exception {
        runToItsEnd();
        Files.write(file("1970-01-02"), new byte[4_096], StandardOpenOption.APPEND);
        runToItsEnd();

        assertThat(Files.readAllLines(file("1970-01-02")).get(3))
                .startsWith("{\"time\"")
                .contains("gap");
    }

    /** On a slow disk, closing returns before the run has left its mark. */
    private void runToItsEnd() throws Exception {
        open(ROOMY).close();
        awaitTheRunsEnd();
    }

    private void awaitTheRunsEnd() throws Exception {
        while (Files.size(home.resolve("audit.run")) == 0) {
            Thread.sleep(10);
        }
    }

    private void shell(String command) throws Exception {
        Process shell =
                new ProcessBuilder("sh", "-c", command).directory(home.toFile()).start();
        assertThat(shell.waitFor()).isZero();
    }

    private AuditFiles open(long freeBytes) {
        return new AuditFiles(
                home.resolve("audit"), home.resolve("audit.run"), clock::get, () -> freeBytes, nowNs::get);
    }

    private AuditEntry entry(String key, int bytes, String terms) {
        return new AuditEntry(
                clock.get(),
                "http",
                DESK,
                Keys.hash(key),
                AuditEntry.senderOf(Keys.hash(key), DESK),
                key,
                "here",
                bytes,
                (out, scrub) -> out.text("terms", scrub.apply(terms)));
    }

    private Path file(String day) {
        return home.resolve("audit").resolve(day + ".jsonl");
    }

    private void await(String day, String text) throws Exception {
        while (!Files.exists(file(day)) || !Files.readString(file(day)).contains(text)) {
            Thread.sleep(10);
        }
    }
}
