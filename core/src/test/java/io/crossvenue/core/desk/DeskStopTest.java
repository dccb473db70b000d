package io.crossvenue.core.desk;

import static io.crossvenue.core.desk.Desks.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each stop is asked for at the time 100. */
class DeskStopTest {
    private static final Kill ANN = new Kill(Kill.Scope.TRADER, "ann");
    private static final DeskStop KILL = stop(1, new DeskChange.SetKill(ANN, true));

    @Test
    void aStopIsInForceUntilItsRevisionTakesItsPlaceAndIsNoPartOfACopy() {
        Desk stopped = FIRST.under(List.of(KILL));
        assertThat(stopped.kills()).containsExactly(ANN);
        assertThat(Desk.of(stopped.whole()).kills()).isEmpty();

        Desk saved = stopped.after(KILL.savedAfter(FIRST, 200)).under(stopped.stops());
        assertThat(saved.stops()).isEmpty();
        assertThat(saved.kills()).containsExactly(ANN);
    }

    @ParameterizedTest
    @ValueSource(longs = {99, 100, 101})
    void onlyALiftThatWasAskedForLaterOvertakesAKill(long liftMicros) {
        Desk lifted = after(FIRST, liftMicros, new DeskChange.SetKill(ANN, false));
        List<Kill> expected = liftMicros > 100 ? List.of() : List.of(ANN);

        assertThat(lifted.under(List.of(KILL)).kills()).isEqualTo(expected);
        assertThat(lifted.after(KILL.savedAfter(lifted, 200)).kills()).isEqualTo(expected);
    }

    @Test
    void revokingAllKeysSparesOnlyThoseThatWereAskedForLater() {
        DeskStop revoke = stop(1, new DeskChange.RevokeKey("ann", ""));
        Desk desk = after(
                after(FIRST, 50, new DeskChange.AddKey("ann", "older")), 150, new DeskChange.AddKey("ann", "newer"));

        assertThat(desk.under(List.of(revoke)).trader("ann").keyHashes()).containsExactly("newer");
        assertThat(desk.after(revoke.savedAfter(desk, 200)).trader("ann").keyHashes())
                .containsExactly("newer");
    }

    @Test
    void shard0SavesAStopThatItWouldHaveRefused() {
        DeskStop lastOperator = stop(1, new DeskChange.RevokeKey("olga", ""));
        assertThatThrownBy(() -> FIRST.checkStop(lastOperator.change())).hasMessageContaining("no operator");

        assertThat(FIRST.after(lastOperator.savedAfter(FIRST, 200)).revoked("olga-1"))
                .isTrue();
    }

    @Test
    void aStopWaitsForAShardToHearOfItsName() {
        Kill contract = new Kill(Kill.Scope.CONTRACT, "C1");
        Desk behind = FIRST.under(List.of(stop(1, new DeskChange.SetKill(contract, true))));

        assertThat(after(behind, 50, Desks.contract("C1", "S1"))
                        .under(behind.stops())
                        .kills())
                .containsExactly(contract);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aRevocationOutlivesThePickOfACopyThatHasTheKey(boolean byId, boolean pickFirst) {
        Desk lost = after(FIRST, 50, new DeskChange.AddKey("ann", "leaked"));
        DeskStop revoke = new DeskStop(
                1, "olga", ChangeDate.at(100), lost.revision(), new DeskChange.RevokeKey("ann", byId ? "leaked" : ""));
        Desk restored = after(FIRST, 150, new DeskChange.SetKill(Kill.DESK, true));

        Desk first = pickFirst ? Desks.picking(lost, restored) : restored.after(revoke.savedAfter(restored, 200));
        Desk both = pickFirst ? first.after(revoke.savedAfter(first, 400)) : Desks.picking(lost, first);

        assertThat(both.traderWithKeyHash("leaked")).isNull();
        assertThat(both.revoked("leaked")).isTrue();
    }

    @Test
    void shard0SavesAKillOfWhatItHasLostOnlyOnceItHasThatBack() {
        Kill contract = new Kill(Kill.Scope.CONTRACT, "C1");
        DeskStop kill = stop(1, new DeskChange.SetKill(contract, true));

        assertThatThrownBy(() -> kill.savedAfter(FIRST, 200)).hasMessageContaining("lacks what this stop names");
        Desk newest = after(FIRST, 50, Desks.contract("C1", "S1"));
        assertThat(newest.after(kill.savedAfter(newest, 400)).kills()).containsExactly(contract);
    }

    @Test
    void repeatsLeaveOneStop() {
        DeskStop repeat = new DeskStop(2, "olga", ChangeDate.at(300), 1, KILL.change());

        assertThat(DeskStop.plus(List.of(KILL), repeat)).containsExactly(repeat);
        assertThat(DeskStop.plus(List.of(repeat), KILL)).containsExactly(repeat);
    }

    private static DeskStop stop(long token, DeskChange change) {
        return new DeskStop(token, "olga", ChangeDate.at(100), FIRST.revision(), change);
    }

    private static Desk after(Desk desk, long atMicros, DeskChange change) {
        return desk.after(Revision.following(desk.version(), 1_000 + atMicros, "olga", atMicros, change));
    }
}
