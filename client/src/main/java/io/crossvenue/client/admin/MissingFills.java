package io.crossvenue.client.admin;

import io.crossvenue.api.json.Words;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** Books the fills that only a venue has as adjustments. Each one's id follows from its execution id, so none is booked twice. */
final class MissingFills {
    private MissingFills() {}

    /** Returns how many are booked now or were before. A fill whose side or contract is not known is left out. */
    static int book(ApiClient api, String trader, List<FillPair> missing) throws IOException, InterruptedException {
        ListedContracts contracts = new ListedContracts(api);
        int booked = 0;
        for (FillPair pair : missing) {
            RecordedFill fill = pair.atVenue().get(0);
            RecordedFill.Figures figures = fill.figures();
            String[] trade = pair.venuesTrade().split(" ", 2);
            ListedContracts.Listed listed = trade.length < 2 ? null : contracts.find(fill.venue(), trade[1]);
            if (listed != null && figures != null && figures.size() > 0) {
                api.call(
                        "POST",
                        OperatorCommand.admin("adjustments"),
                        ApiClient.JSON
                                .createObjectNode()
                                .put(
                                        "id",
                                        "missing-"
                                                + UUID.nameUUIDFromBytes(fill.identity()
                                                        .toString()
                                                        .getBytes(StandardCharsets.UTF_8)))
                                .put("trader", trader)
                                .put("contract", listed.contract())
                                .put("venue", fill.venue())
                                .put(
                                        "size",
                                        Sizes.decimal(listed.size(Words.choice("side", trade[0], Side.class)
                                                .cost(figures.size()))))
                                .put(
                                        "price",
                                        Dollars.priceText(listed.outcome()
                                                .price((int) (figures.value() / figures.size()), Outcome.YES)))
                                .put("fee", Dollars.moneyText(figures.feeMicros()))
                                .put("note", "reconciled: " + fill.execId() + " of " + fill.childId()));
                booked++;
            }
        }
        return booked;
    }
}
