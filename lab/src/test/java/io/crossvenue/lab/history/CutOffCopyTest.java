package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.OwnRows;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The only shard is restored, and an operator vouches that a router is gone. It is only cut off, and has the lost changes. */
@Tag("slow")
class CutOffCopyTest {
    private static final long RETENTION_MILLIS = 20_000;

    private final Routers routers = fourRouters();

    @Test
    void noNameIsFreedBeforeALostUndoIsBack() {
        Adjustment sale = adjustment("sold", -800, 4_000);
        change(new DeskChange.Adjust(List.of(adjustment("bought", 800, 2_500))));
        change(new DeskChange.Adjust(List.of(sale)));
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));

        loseForAWhile(new DeskChange.Adjust(List.of(sale.undo("operator"))));

        assertThat(books().rows())
                .singleElement()
                .satisfies(row -> assertThat(row.basisMicros()).isEqualTo(200_000_000));
    }

    @Test
    void noContractRetiresBeforeALostCorrectionOfItsResultIsBack() {
        change(new DeskChange.Adjust(List.of(adjustment("bought", 800, 2_500))));
        change(pays(10_000));

        loseForAWhile(pays(0));

        assertThat(books().retired().realizedMicros()).isEqualTo(-200_000_000);
    }

    @Test
    void aPickPutsBackWhatAFreedNameHadFoldedAway() {
        change(new DeskChange.Adjust(List.of(adjustment("bought", 800, 2_500))));

        dropACopyThatEndedTheContract();

        assertThat(books().rows()).singleElement().returns(Sizes.of(801), Valuation::size);
        assertThat(books().retired().cashMicros()).isZero();
    }

    @Test
    void positionsThatAreNoLongerKeptAreRefusedUntilAnOperatorHasMendedThem() {
        change(new DeskChange.Adjust(List.of(adjustment("bought", 800, 2_500))));
        for (int upload = 0; upload < 44; upload++) { // More than a shard keeps.
            String prefix = upload + "-";
            change(new DeskChange.Adjust(IntStream.range(0, 500)
                    .mapToObj(n -> new Adjustment(
                            prefix + n,
                            "ann",
                            "C0",
                            "alder",
                            n % 2 == 0 ? 100 : -100,
                            100,
                            0,
                            "n".repeat(300),
                            "operator",
                            0))
                    .toList()));
        }

        dropACopyThatEndedTheContract();

        assertThatThrownBy(this::books).hasMessageContainingAll("C0", "admin reopen --positions-checked");
        assertThatThrownBy(() -> routers.ask(front -> front.settlementsAt(List.of())))
                .hasMessageContaining("admin reopen --positions-checked");
        change(new DeskChange.SetKill(Kill.DESK, false));
        assertThatThrownBy(() -> routers.rest("early")).hasMessageContaining("admin reopen --positions-checked");

        change(new DeskChange.Adjust(List.of(adjustment("back", 800, 10_000))));
        routers.ask(front -> front.positionsChecked("operator", Timing.NONE));

        Valuation row = books().rows().get(0);
        assertThat(row.size()).isEqualTo(Sizes.of(801));
        assertThat(row.cashMicros() + books().retired().cashMicros()).isEqualTo(-200_250_000);
        routers.rest("afterwards");
    }

    /** The picked copy has bought one more. */
    private void dropACopyThatEndedTheContract() {
        lose(new DeskChange.Adjust(List.of(adjustment("more", 1, 2_500))));
        routers.runFor(10_000);
        change(pays(10_000));
        change(new DeskChange.Retire(List.of(new Retired("C0", 0))));
        change(new DeskChange.FreeNames(List.of("C0")));
        pickTheRoutersCopy();
    }

    /** The vouch turns on the kill switch, so shard 0 has a revision of its own, and the router's copy is a fork. */
    private void loseForAWhile(DeskChange lost) {
        lose(lost);
        routers.runFor(3 * RETENTION_MILLIS);
        pickTheRoutersCopy();
    }

    private void pickTheRoutersCopy() {
        routers.world.healAll();
        routers.runFor(10_000);
        List<OwnRows> copies = OwnRows.in(routers.ask(Front::confirmDesk));
        assertThat(copies).hasSize(2);
        assertThat(copies.get(1).lostCosts()).isEmpty();
        change(new DeskChange.Picked(copies.get(1).copy().id()));
        routers.runFor(10_000);
    }

    private void lose(DeskChange lost) {
        routers.runFor(1_000);
        List<Routers.Node> replicas = routers.nodes.subList(0, 3);
        List<FolderBackup> backups = replicas.stream()
                .map(node -> FolderBackup.of(node, Path.of("/data/shard-0")))
                .toList();
        change(lost);
        routers.runFor(500);
        routers.partition(routers.nodes.get(3));
        replicas.forEach(node -> node.machine.powerOff());
        backups.forEach(FolderBackup::restoreAndStart);
        routers.runFor(2_000);
        replicas.forEach(node -> {
            var unused = node.router.vouchWithout(3);
        });
        routers.await(() -> replicas.stream().anyMatch(Routers.Node::leads));
    }

    private Front.PositionPage books() {
        return routers.ask(front -> front.positions("ann", "", "", 10));
    }

    private void change(DeskChange change) {
        routers.ask(front -> front.change("operator", change));
    }

    private static DeskChange pays(int price) {
        return new DeskChange.Resolve(List.of(new Payout("C0", "", price, false, 0)));
    }

    private static Adjustment adjustment(String id, long size, int price) {
        return new Adjustment(id, "ann", "C0", "alder", Sizes.of(size), price, 0, "", "operator", 0);
    }

    private static Routers fourRouters() {
        ArchiveOptions archive = ArchiveOptions.DEFAULT.withRetentionMillis(RETENTION_MILLIS);
        return Routers.trading(1, Finality.ORDERED, archive, 1, 4);
    }
}
