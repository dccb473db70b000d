package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastReadyTest {
    private static final HttpAnswer READY = HttpAnswer.text("ready\n");

    private long nowNs;
    private final LastReady last = new LastReady(() -> nowNs);
    private final CompletableFuture<HttpAnswer> slowCheck = new CompletableFuture<>();

    @BeforeEach
    void findReady() {
        assertThat(last.answer(false, READY::now)).isCompletedWithValue(READY);
    }

    @Test
    void aFloodSkipsTheWaitForTheCheck() {
        assertThat(last.answer(true, () -> slowCheck)).isCompletedWithValue(READY);
        assertThat(last.answer(false, () -> slowCheck)).isNotDone();
    }

    @Test
    void soDoesARouterWhoseLastCheckWasSlowUntilThatHasPassed() {
        assertThat(last.answer(false, () -> slowCheck)).isNotDone();
        nowNs += LastReady.SLOW_NS;
        slowCheck.complete(READY);
        assertThat(last.answer(false, CompletableFuture::new)).isCompletedWithValue(READY);

        nowNs += LastReady.GOOD_FOR_NS;
        findReady();
        assertThat(last.answer(false, CompletableFuture::new)).isNotDone();
    }

    @Test
    void aRouterWhoseChecksHangSoonFallsSilent() {
        nowNs += LastReady.GOOD_FOR_NS;

        assertThat(last.answer(true, () -> slowCheck)).isNotDone();
    }

    @Test
    void aCheckThatNobodyWaitedForStillCounts() {
        assertThat(last.answer(true, () -> slowCheck)).isDone();
        slowCheck.complete(HttpAnswer.empty(503));

        assertThat(last.answer(true, CompletableFuture::new)).isNotDone();
    }
}
