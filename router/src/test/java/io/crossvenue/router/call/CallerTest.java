package io.crossvenue.router.call;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallerTest {
    private static final Desk DESK = Desk.EMPTY.after(new Revision(
            1,
            0,
            "init",
            0,
            new DeskChange.PutTraders(List.of(new Trader("ann", Role.TRADER, List.of("a", "b"), Limits.UNSET)))));

    private final Desk stopped =
            DESK.under(List.of(new DeskStop(7, "olga", ChangeDate.at(1), 1, new DeskChange.RevokeKey("ann", "a"))));

    @Test
    void aKeyThatWasCheckedWithoutAShardsOwnRevocationIsNotTrusted() {
        assertThatThrownBy(() -> check("ann", List.of())).hasMessageContaining("change to your keys");
        check("ann", List.of(7L));
        check("bob", List.of());
    }

    private void check(String by, List<Long> stopTokens) {
        CallEnvelope sent = new CallEnvelope(1, by, DESK.version(), new Call.ShowDesk(), Timing.NONE, stopTokens);
        new Caller(null, WireCodec.decode(WireCodec.encode(sent), CallEnvelope.class)).checkKey(stopped);
    }
}
