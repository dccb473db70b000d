package io.crossvenue.outside.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PromiseTest {
    private static final Set<Promise> WITH_A_TIME_LIMIT = EnumSet.of(
            Promise.REFUSES_WITHOUT_QUORUM,
            Promise.KEEPS_TRADING,
            Promise.ENTER_BY,
            Promise.MAJORITY_TIME,
            Promise.EXPIRY_HOLDS,
            Promise.VENUE_EXPIRY,
            Promise.CANCEL_ALL,
            Promise.LEASE,
            Promise.OWN_SIZE,
            Promise.FIX_ANSWERS);

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void theCleanRecordTestsAndKeepsEveryPromise(Promise promise) throws IOException {
        Tally tally = promise.judge(new Records().read(folder));

        assertThat(tally.examples()).isEmpty();
        assertThat(tally.verdict()).isEqualTo("held");
    }

    @ParameterizedTest(name = "{0}: {1}")
    @CsvFileSource(resources = "/spoils.csv", delimiter = '|', quoteCharacter = '\'')
    void aSpoiledRecordBreaksItsPromise(Promise promise, String complaint, long t, String from, String to)
            throws IOException {
        Records records = new Records();
        if (from == null) {
            records.drop(t);
        } else {
            records.replace(t, from, to);
        }

        Tally tally = promise.judge(records.read(folder));

        assertThat(tally.verdict()).isEqualTo("BROKEN");
        assertThat(tally.examples()).anyMatch(example -> example.startsWith(complaint));
        if (!WITH_A_TIME_LIMIT.contains(promise)) {
            assertThat(promise.judgeUntimed(records.read(folder)).verdict()).isEqualTo("BROKEN");
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyPromiseHasASpoiledRecordAndItsWording(Promise promise) throws IOException {
        assertThat(Files.readAllLines(Path.of("src/test/resources/spoils.csv")))
                .anyMatch(line -> line.startsWith(promise + " |"));
        assertThat(Path.of("src/main/java/io/crossvenue/outside/check/Promise.java"))
                .content()
                .containsPattern("\\. \\*/\\s+" + promise + "[,;]");
    }

    @Test
    void aDismissalNeedsNoTimeToEnterByButIsFinal() throws IOException {
        Records records = new Records();
        records.replace(520, ",\"enterBy\":\"1970-01-01T00:00:00.000521Z\"", "");
        assertThat(Promise.MAJORITY_TIME.judge(records.read(folder)).verdict()).isEqualTo("BROKEN");

        records.replace(530, "410", "410,'detail':'{\\'code\\':\\'dismissed\\'}'".replace('\'', '"'));
        assertThat(Promise.MAJORITY_TIME.judge(records.read(folder)).examples()).isEmpty();

        records.replace(920, "\"clientOrderId\":\"c\"", "\"clientOrderId\":\"e\"");
        assertThat(Promise.ENTER_BY.judge(records.read(folder)).verdict()).isEqualTo("BROKEN");
    }

    /** By then Ann is short of four at alder. */
    @ParameterizedTest
    @CsvSource({
        "sell, alder, nothing-to-close, held",
        "buy, birch, nothing-to-close, held",
        "buy, alder, nothing-to-close, BROKEN",
        "sell, alder, kill-switch, BROKEN"
    })
    void aCloseIsRefusedOnlyForHavingNothingToClose(String side, String venue, String code, String verdict)
            throws IOException {
        Records records = new Records();
        records.drop(121);
        records.drop(180);
        records.replace(
                610,
                "\"side\":\"buy\"",
                "'reduceOnly':true,'side':'%s','venues':['%s']"
                        .formatted(side, venue)
                        .replace('\'', '"'));
        records.replace(620, "503", ("422,'detail':'{\\'code\\':\\'" + code + "\\'}'").replace('\'', '"'));

        assertThat(Promise.NO_FALSE_REFUSAL.judge(records.read(folder)).verdict())
                .isEqualTo(verdict);
    }

    /** Ann is short of four at alder, and has an open order to buy. Her kill switch is turned on later. */
    @ParameterizedTest
    @CsvSource({"4, alder, held", "3, alder, BROKEN", "4, birch, held", "3, birch, BROKEN"})
    void anOpenOrderExcusesNoMoreThanItCouldClose(int size, String venue, String verdict) throws IOException {
        Records records = new Records();
        records.drop(121);
        records.drop(180);
        records.replace(520, "\"size\":10", "\"size\":%d,\"venues\":[\"%s\"]".formatted(size, venue));
        records.replace(
                530,
                "410",
                "201,'order':{'orderId':'E','clientOrderId':'e','status':'working','version':1}".replace('\'', '"'));
        records.replace(610, "\"side\"", "\"reduceOnly\":true,\"side\"");
        records.replace(620, "503", "422,'detail':'{\\'code\\':\\'nothing-to-close\\'}'".replace('\'', '"'));
        records.replace(740, "\"cat\"", "\"ann\"");
        records.drop(760);

        assertThat(Promise.NO_FALSE_REFUSAL.judge(records.read(folder)).verdict())
                .isEqualTo(verdict);
    }

    @Test
    void anUntimedCheckDoesNotJudgeAPauseInTrading() throws IOException {
        Records records = new Records();
        records.replace(1000, "\"t\":1000", "\"t\":40000000");

        assertThat(Promise.KEEPS_TRADING.judgeUntimed(records.read(folder)).verdict())
                .isEqualTo("untested");
    }

    @Test
    void aRunInWhichNothingTradedProvesNothing() throws IOException {
        Records records = new Records();
        records.dropVenueRecord();

        assertThatIOException().isThrownBy(() -> records.read(folder)).withMessageContaining("prove nothing");
    }
}
