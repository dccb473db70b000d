package io.crossvenue.core.cancel;

import static io.crossvenue.core.cancel.RuledOutNames.ANSWERS_MAX;
import static io.crossvenue.core.cancel.RuledOutNames.ANY_DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.session.FixSession;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuledOutNamesTest {
    private static final OrderKey NAME = key("a");

    private final RuledOutNames names = new RuledOutNames(List.of());

    @Test
    void anAnswerBindsEverySenderButTheEngineThatGotIt() {
        names.add(NAME, "backup", 5);

        assertThat(names.barredThroughMicros(NAME, engine("backup", 1), true)).isZero();
        assertThat(names.barredThroughMicros(NAME, engine("main", 1), false)).isEqualTo(ANY_DATE);
        assertThat(names.barredThroughMicros(NAME, null, false)).isEqualTo(5);
        assertThat(names.barredThroughMicros(key("b"), engine("main", 1), false))
                .isZero();
    }

    @Test
    void ofTwoEnginesThatWereToldEachMaySendAnewAfterTheOthersAnswer() {
        names.add(NAME, "backup", 5);
        names.add(NAME, "main", 9);

        assertThat(names.barredThroughMicros(NAME, engine("main", 1), false)).isEqualTo(5);
        assertThat(names.barredThroughMicros(NAME, engine("main", 1), true)).isEqualTo(ANY_DATE);
        assertThat(names.barredThroughMicros(NAME, engine("backup", 1), false))
                .isEqualTo(9 + RuledOutNames.UNSEEN_DELAY_MICROS);
    }

    @Test
    void anAnswerThatMadeRoomStillBindsByItsDateUntilItIsOld() {
        names.add(NAME, "backup", 5);
        for (int n = 0; n < ANSWERS_MAX; n++) {
            names.add(key("n" + n), "backup", 6);
        }

        RuledOutNames restored = new RuledOutNames(names.all());
        assertThat(restored.all()).hasSize(ANSWERS_MAX + 1).isEqualTo(names.all());
        assertThat(restored.barredThroughMicros(NAME, engine("main", 1), false)).isEqualTo(5);
        assertThat(restored.barredThroughMicros(NAME, engine("backup", 1), true))
                .isZero();
        assertThat(restored.forgetOld(CancelAllBars.KEPT_MICROS)).isFalse();
        assertThat(restored.forgetOld(CancelAllBars.KEPT_MICROS + 7)).isTrue();
        assertThat(restored.all()).isEmpty();
    }

    @Test
    void aLaterLogonMaySendAnewButNotAgain() {
        names.add(NAME, "backup", 5);

        assertThat(names.barredThroughMicros(NAME, engine("main", 6), false)).isEqualTo(5);
        assertThat(names.barredThroughMicros(NAME, engine("main", 6), true)).isEqualTo(ANY_DATE);
    }

    private static SessionEpoch engine(String senderCompId, long logonMicros) {
        return new SessionEpoch(new FixSession.Id("ann", senderCompId), logonMicros, 0);
    }

    private static OrderKey key(String id) {
        return new OrderKey("ann", "C0", id);
    }
}
