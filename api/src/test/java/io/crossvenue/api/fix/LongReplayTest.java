package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel is replayed behind many replacements. */
@Tag("slow")
class LongReplayTest extends OneOrderFixture {
    private static final String REFUSED = "54=2";

    @BeforeEach
    void enter() {
        enterAndReplace();
        alice.send("D", "11=other|" + BUY_100);
    }

    @ParameterizedTest
    @ValueSource(ints = {TradingSession.REQUESTS_MAX, TradingSession.REPLAYED_MAX + 500})
    void itIsCarriedOutAtOnceWhileNoneOfThemCanBeRefused(int count) {
        cluster.cannotRuleOut = true;

        replay(count, REFUSED, "other");

        assertThat(cluster.named("other").isFinal()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "r1999"})
    void soIsOneOfTheirOwnOrderWhileTheyAreOverTheRate(String name) {
        cluster.amendmentsTooFast = true;

        replay(2_000, "54=1", name);

        assertThat(cluster.named("a").isFinal()).isTrue();
    }

    @Test
    void noQuotaHoldsTheirRefusalsBack() {
        replay(4_000, REFUSED, "other");

        List<Map<Integer, String>> answers = alice.take();
        assertThat(answers).filteredOn(answer -> answer.get(35).equals("9")).hasSize(4_000);
        assertThat(cluster.named("other").isFinal()).isTrue();
    }

    @Test
    void oneTooManyIsNotToldThatNoCopyOfItWasSaved() {
        cluster.cannotRuleOut = true;

        replay(TradingSession.REPLAYED_MAX + 1, REFUSED, "other");

        assertThat(alice.heard(379, 380)).containsOnlyOnce("379=r10000 380=0");
    }

    private void replay(int count, String side, String cancelled) {
        String resent = "43=Y|122=" + alice.time(0) + "|";
        for (int n = 0; n < count; n++) {
            alice.queue("G", resent + replace("r" + n, "41=g0", 500).replace("54=1", side));
        }
        alice.send("F", resent + "11=x|41=" + cancelled + "|55=RAIN|54=1");
        bench.pass(1);
    }
}
