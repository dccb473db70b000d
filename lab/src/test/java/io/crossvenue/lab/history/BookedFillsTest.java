package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.venue.config.VenueSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 1 is restored to backups with and without a fill, while shard 0 keeps the adjustment that booked it as lost. */
@Tag("slow")
class BookedFillsTest {
    private static final String ID = "missing-" + new UUID(1, 2);
    private static final String CONTRACT = OrderIds.shardOfContract("C0", 2) == 1 ? "C0" : Routers.onAnotherShard(2);
    private static final OrderKey KEY = new OrderKey(ANN.name(), CONTRACT, "lost");

    private final Routers routers = Routers.spread(4, 2, 6);
    private List<FolderBackup> withoutFill;
    private Fill fill;

    @BeforeEach
    void backUpBeforeTheOrder() {
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        withoutFill = backUp();
    }

    /** After the longer wait, the order is only in the archive. */
    @ParameterizedTest
    @ValueSource(ints = {0, 120_000})
    void aBookedFillCountsOnceHoweverOftenRestoresBringItBackAndLoseIt(int waitMillis) {
        trade();
        routers.runFor(waitMillis);
        List<FolderBackup> withFill = backUp();
        List<?> truth = books();
        restore(withoutFill);
        book(ID, note());
        assertThat(books()).isEqualTo(truth);

        for (List<FolderBackup> backup : List.of(withFill, withFill, withoutFill, withoutFill, withFill, withoutFill)) {
            restore(backup);
            assertThat(books()).isEqualTo(truth);
        }
        assertThat(alerts()).noneMatch(text -> text.contains("admin unadjust"));
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // A read that is refused shows no size.
    void noReadCountsItTwiceWhileTheShardThatHasItBackIsStillChecking() {
        trade();
        List<FolderBackup> withFill = backUp();
        restore(withoutFill);
        book(ID, note());
        withFill.forEach(backup -> backup.node().machine.powerOff());
        withFill.forEach(FolderBackup::restoreAndStart);

        List<Long> sizes = new ArrayList<>();
        for (int millis = 0; millis < 10_000; millis += 2) {
            routers.nodes
                    .get(0)
                    .send(front -> front.positions(ANN.name(), CONTRACT, "", 10)
                            .thenAccept(page -> sizes.add(page.rows().get(0).size())));
            routers.runFor(2);
        }

        assertThat(sizes).isNotEmpty().containsOnly(11_00L);
    }

    @Test
    void aChildThatComesBackBeforeItsFillCountsItOnce() {
        submit();
        routers.await(() -> routers.liveAtVenue() == 1);
        List<FolderBackup> resting = backUp();
        fillIt();
        List<?> truth = books();
        restore(withoutFill);
        book(ID, note());

        restore(resting);

        routers.await(() -> order().isFinal());
        assertThat(books()).isEqualTo(truth);
    }

    @Test
    void whatAnOperatorUndidIsNotBookedAgain() {
        trade();
        restore(withoutFill);
        change(book(ID, note()).undo("operator"));

        restore(withoutFill);

        assertThat(position().size()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAdjustmentThatDoesNotNameTheFillRaisesAnAlert(boolean namesItsChild) {
        trade();
        List<FolderBackup> withFill = backUp();
        restore(withoutFill);
        String id = namesItsChild ? ID : "restore-1";
        book(id, namesItsChild ? "reconciled: another of " + fill.childId() : "");
        assertThat(alerts()).noneMatch(text -> text.contains(id));

        restore(withFill);

        assertThat(alerts())
                .filteredOn(text -> text.contains(id))
                .singleElement()
                .asString()
                .contains("admin unadjust");
    }

    private void trade() {
        submit();
        fillIt();
    }

    private void submit() {
        routers.ask(front -> front.submit(KEY, new Terms(Side.BUY, Outcome.YES, 11_00, 4_000, TimeInForce.GTC, 0)));
    }

    private void fillIt() {
        routers.offerAt(CONTRACT, "0.40");
        routers.await(() -> order().isFinal());
        assertThat(order().fills()).extracting(Fill::size).containsExactly(11_00L);
        fill = order().fills().get(0);
    }

    private Order order() {
        return routers.ask(front -> front.order(ANN, new OrderRef.ByKey(KEY)));
    }

    private String note() {
        return "reconciled: " + fill.execId() + " of " + fill.childId();
    }

    private Adjustment book(String id, String note) {
        Adjustment booking = new Adjustment(
                id, ANN.name(), CONTRACT, "alder", fill.size(), fill.price(), fill.feeMicros(), note, "operator", 0);
        change(booking);
        return booking;
    }

    private void change(Adjustment adjustment) {
        routers.ask(front -> front.change("operator", new DeskChange.Adjust(List.of(adjustment))));
        routers.runFor(1_000);
    }

    private List<?> books() {
        return List.of(position().size(), position().cashMicros(), position().feesMicros());
    }

    private Valuation position() {
        return routers.ask(front -> front.positions(ANN.name(), CONTRACT, "", 10))
                .rows()
                .get(0);
    }

    private List<String> alerts() {
        return routers.ask(front -> front.health(1)).alerts().stream()
                .map(Note::text)
                .toList();
    }

    private List<FolderBackup> backUp() {
        routers.runFor(1_000);
        return routers.nodes.subList(3, 6).stream()
                .map(node -> FolderBackup.of(node, Path.of("/data/shard-1")))
                .toList();
    }

    /** Returns as soon as the shard has reopened, when its positions must already be right. */
    private void restore(List<FolderBackup> backups) {
        backups.forEach(backup -> backup.node().machine.powerOff());
        backups.forEach(FolderBackup::restoreAndStart);
        Routers.Node node = routers.nodes.get(3);
        routers.await(() -> routers.result(
                node.send(front -> CompletableFuture.completedFuture(front.ready() && !front.reopening()))));
    }
}
