package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The desk bears the mark of an upgrade that lost revoked keys, and began with keys that nobody holds any more. */
class ForgottenKeysTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void noKeyOfTheFirstDeskComesBackUnderAnyName() {
        routers.ask(front -> front.change("ops", new DeskChange.AddKey("ann", "key 0")));
        routers.ask(front -> front.change("ops", new DeskChange.PutRevokedKeys(List.of("?"))));
        for (Routers.Node node : routers.nodes) {
            node.host.kill();
            node.firstDesk = new DeskChange.PutTraders(IntStream.range(0, 1_200)
                    .mapToObj(n -> trader("T" + n, "key " + n))
                    .toList());
        }
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(2_000);

        DeskChange renamed = new DeskChange.PutTraders(List.of(trader("renamed", "key 1199")));
        assertThat(routers.refusal(routers.leader().send(front -> front.change("ops", renamed))))
                .isEqualTo(Refusal.Kind.INVALID);
        assertThat(routers.ask(Front::confirmDesk).traderWithKeyHash("key 0")).isNotNull();
    }

    private static Trader trader(String name, String keyHash) {
        return new Trader(name, false, List.of(keyHash), Limits.UNSET);
    }
}
