package io.crossvenue.core.desk;

import static io.crossvenue.core.desk.Desks.FIRST;
import static io.crossvenue.core.desk.Desks.after;
import static io.crossvenue.core.desk.Desks.ring;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class DeskHistoryTest {
    private static final DeskChange ON = new DeskChange.SetKill(Kill.DESK, true);
    private static final DeskChange OFF = new DeskChange.SetKill(Kill.DESK, false);

    @Test
    void aShardsKillIsKeptOutOnlyByAChangeToItsOwnSwitch() {
        DeskChange kill = DeskChange.IfNotSwitchedSince.turnOn(Desks.FIRST.version(), Kill.DESK);
        Desk busy = Desks.after(Desks.FIRST, new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, "ann"), false));
        Desk lifted = Desks.after(busy, new DeskChange.SetKill(Kill.DESK, false));

        assertThat(Desks.after(busy, kill).kills()).containsExactly(Kill.DESK);
        assertThatThrownBy(() -> Desks.after(lifted, kill)).hasMessageContaining("came first");
    }

    @Test
    void aRevokedKeyIsRememberedByACopyOfTheDeskAndByOneThatAnEarlierReleaseStored() {
        Desk desk = Desks.after(Desks.FIRST, new DeskChange.RevokeKey("ann", ""));
        DeskChange earlier = new DeskChange.Together(DeskChanges.each(desk.whole(), DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.PutRevokedKeys))
                .toList());

        for (DeskChange whole : List.of(DeskChanges.join(DeskChanges.slices(desk.whole())), earlier)) {
            assertThat(Desk.of(whole).revokedKeys()).containsExactly("ann-1");
        }
    }

    static Stream<DeskChange> changesThatTakeAKeyWithoutNamingIt() {
        return Stream.of(
                new DeskChange.RevokeKey("T1", ""),
                largeUpload("new-"),
                new DeskChange.PutTraders(List.of(new Trader("T1", Role.TRADER, List.of("new-1"), Limits.UNSET))));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("changesThatTakeAKeyWithoutNamingIt")
    void aDeskWhoseRevokedKeysAnEarlierReleaseForgotIsMarkedForGood(DeskChange taking) {
        Desk desk = Desks.after(
                Desks.after(Desks.after(Desks.FIRST, largeUpload("old-")), taking), new DeskChange.AddKey("T1", "new"));
        Desk upgraded = asAnEarlierReleaseStored(desk);

        for (Desk later : List.of(upgraded, Desk.of(upgraded.whole()))) {
            assertThat(later.mayHaveRevoked("old-1")).isTrue();
            assertThat(later.mayHaveRevoked("new")).isFalse();
            assertThat(later.mayHaveRevoked(taking.equals(largeUpload("new-")) ? "new-2" : "old-2"))
                    .as("a key of a forgotten upload that is still held")
                    .isFalse();
        }
        assertThat(Desk.of(desk.whole()).mayHaveRevoked("other")).isFalse();
    }

    @Test
    void noCopyOfADeskThatNeverRevokedAKeyPassesForAnEarlierReleases() {
        Desk desk = Desks.after(Desks.after(Desks.FIRST, largeUpload("key-")), largeUpload("key-"));

        assertThat(desk.revokedKeys()).isEmpty();
        for (DeskChange whole : List.of(desk.whole(), DeskChanges.join(DeskChanges.slices(desk.whole())))) {
            assertThat(Desk.of(whole).mayHaveRevoked("other")).isFalse();
        }
    }

    @Test
    void soIsOneWhoseOldestLinesWereDropped() {
        Desk desk = Desks.after(
                Desks.after(Desks.FIRST, new DeskChange.AddKey("ann", "old")), new DeskChange.RevokeKey("ann", "old"));
        for (int i = 0; i < DeskHistory.LINES_MAX; i++) {
            desk = Desks.after(desk, new DeskChange.SetKill(Kill.DESK, true));
        }

        assertThat(asAnEarlierReleaseStored(desk).mayHaveRevoked("old")).isTrue();
    }

    @Test
    void oneThatLostOnlyKeysWhichItsHistoryNamesIsNotMarked() {
        Desk desk = Desks.after(
                Desks.after(Desks.after(Desks.FIRST, largeUpload("old-")), new DeskChange.RevokeKey("T1", "old-1")),
                new DeskChange.PutTraders(List.of(new Trader("T2", Role.OPERATOR, List.of(), Limits.UNSET))));
        Desk upgraded = asAnEarlierReleaseStored(desk);

        assertThat(upgraded.revoked("old-1")).isTrue();
        assertThat(upgraded.mayHaveRevoked("other")).isFalse();
    }

    private static DeskChange largeUpload(String keyPrefix) {
        return new DeskChange.PutTraders(IntStream.range(0, 600)
                .mapToObj(n -> new Trader("T" + n, Role.TRADER, List.of(keyPrefix + n), Limits.UNSET))
                .toList());
    }

    private static Desk asAnEarlierReleaseStored(Desk desk) {
        return Desk.of(new DeskChange.Together(DeskChanges.each(desk.whole(), DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.PutRevokedKeys))
                .toList()));
    }

    @Test
    void aRevisionFollowsOnlyItsOwnParent() {
        Desk one = after(FIRST, ON);
        Desk other = after(FIRST, OFF);

        assertThat(one.past().includes(FIRST.version())).isTrue();
        assertThat(one.past().supersedes(other.version())).isFalse();
        assertThatThrownBy(() -> one.after(Revision.following(other.version(), 1, "olga", 0, OFF)))
                .isInstanceOf(Refusal.class);
        assertThatThrownBy(() -> after(one, new DeskChange.IfStillAt(other.version())))
                .isInstanceOf(Refusal.class);
    }

    /** Snapshots hold these hashes, and a replica that replays the log must come to the same. */
    @Test
    void theHashNeverChanges() {
        assertThat(DeskVersion.NONE.next(new Revision(1, 2, "olga", 3, ON)))
                .isEqualTo(new DeskVersion(1, 263905688420394581L));
    }

    @Test
    void historyHasABoundAndKeepsEveryRevisionOfTheFirstRelease() {
        List<Revision> old = new ArrayList<>(List.of(FIRST.history().get(0)));
        for (int number = 2; number <= 50; number++) {
            old.add(new Revision(number, number, "olga", number, ON));
        }
        Desk desk = after(Desk.of(old), OFF);
        DeskVersion dropped = desk.version();
        for (int i = 0; i < DeskHistory.LINES_MAX + 5; i++) {
            desk = after(desk, ON);
        }

        assertThat(desk.revision()).isEqualTo(DeskHistory.LINES_MAX + 56);
        assertThat(desk.history()).hasSize(DeskHistory.LINES_MAX + 50).startsWith(old.toArray(Revision[]::new));
        assertThat(desk.past().supersedes(dropped)).isTrue();
        assertThat(desk.past().since(dropped)).isNull();
        assertThat(desk.past().nextFor(dropped)).isNull();
    }

    @Test
    void neitherUploadsNorTheRoutersUpkeepPushAnOperatorsEditOut() {
        Desk desk = after(FIRST, ON);
        Revision kill = desk.history().get(1);
        DeskChange step = ring(6, 0);
        for (int i = 0; i <= DeskHistory.LINES_MAX; i++) {
            desk = desk.after(
                    Revision.following(desk.version(), 0, "olga", 0, step).with(new ChangeDate(1, 1, 7, 1)));
        }
        DeskVersion uploaded = desk.version();
        for (int i = 0; i < DeskHistory.LINES_MAX + 5; i++) {
            desk = desk.after(
                    Revision.following(desk.version(), 0, Revision.UPKEEP, 0, new DeskChange.Resolve(List.of())));
        }

        assertThat(desk.history()).hasSize(DeskHistory.LINES_MAX + 3);
        assertThat(desk.past().madeBy(kill.token()).revision()).isEqualTo(kill.number());
        assertThat(desk.history().get(2).change())
                .isEqualTo(new DeskChange.Together(List.of(new DeskChange.Abridged("contracts", 60_006))));
        assertThat(desk.past().includes(uploaded)).isTrue();
        assertThat(desk.past().since(uploaded)).as("revisions are missing").isNull();
    }

    @Test
    void rowsLeaveTheHistoryOnceOthersHaveHadTimeToCopyThem() {
        Desk desk = after(FIRST, ring(100, 0));
        for (int i = 0; i < 63; i++) {
            desk = after(desk, ON);
        }
        assertThat(desk.past().nextFor(FIRST.version()).change()).isEqualTo(ring(100, 0));

        desk = after(desk, ON);
        assertThat(desk.history().get(1).change()).isEqualTo(new DeskChange.Abridged("contracts", 100));
        assertThat(desk.past().nextFor(FIRST.version())).isNull();
    }

    @Test
    void rowsThatAreValidOnlyTogetherSurviveSlicingAndSoDoesAWholeDesk() {
        List<DeskChange> slices = DeskChanges.slices(ring(1_200, 1));
        assertThat(slices).hasSize(3).allMatch(DeskChanges::fitsOneSlice);
        Desk desk = after(FIRST, ring(1_200, 0), DeskChanges.join(slices), ON, new DeskChange.RevokeKey("ann", ""));
        assertThat(desk.contract("R1199").on("A").symbol()).isEqualTo("T0");

        assertThat(DeskChanges.slices(desk.whole())).allMatch(DeskChanges::fitsOneSlice);
        Desk copy = Desk.of(DeskChanges.join(DeskChanges.slices(desk.whole())));
        // The order within the index of symbols depends on the edits that made it, so it is judged by its answers.
        assertThat(copy)
                .usingRecursiveComparison()
                .ignoringFields("contracts.bySymbol")
                .isEqualTo(desk);
        for (Contract owner : desk.contracts()) {
            assertThatThrownBy(() -> after(copy, Desks.contract("NEW", owner.symbolOn("A"))))
                    .hasMessageContaining(owner.name() + " have the same symbol");
        }
    }
}
