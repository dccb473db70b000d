package io.crossvenue.router.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.router.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whatever text an adapter gives can go into the log, and comes back as the leader has it. */
class VenuesTextTest {
    private static final String ROCKET = Character.toString(0x1F680);

    @Test
    void halfACharacterIsStoredAnywhere() {
        for (String text : List.of(ROCKET.substring(0, 1) + ".", ROCKET.substring(1), ROCKET + ROCKET.charAt(0))) {
            Execution fill =
                    new Execution(text, 5_000, 1_00, 0, 0, LiquidityFlag.UNKNOWN, new Restatement(text, true, 0));
            VenueReport.Found report = new VenueReport.Found(
                    text, 0, 0, 0, ChildState.REJECTED, 1_00, List.of(fill), VenueReport.Trouble.NONE, text);
            CommandBatch entry = new CommandBatch(
                    1,
                    List.of(
                            new ShardCommand.Alert("alder", text),
                            new Command.Report(
                                    1, report.childId(), report.state(), 1_00, report.executions(), 0, report.reason()),
                            new HistoryCommand.UnloggedCancel(
                                    "alder", new ListedChild(text, "C", Side.BUY, true, false, 0).childId())));

            assertThat(Codec.decode(Codec.encode(entry), CommandBatch.class)).isEqualTo(entry);
        }
    }

    @Test
    void wholeCharactersStayAndDifferentIdsStayDifferent() {
        assertThat(List.of(ROCKET, ROCKET.substring(0, 1), ROCKET.substring(1)))
                .extracting(id -> new Execution(id, 5_000, 1_00, 0).execId())
                .containsExactly(ROCKET, "U+D83D", "U+DE80");
    }
}
