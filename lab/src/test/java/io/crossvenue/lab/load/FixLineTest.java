package io.crossvenue.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.order.Status;
import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.Tag;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FixLineTest implements TraderLine.Listener {
    private static final Address ROUTER = new Address("router", 1);

    private final World world = new World(1);
    private final VirtualHost router = world.machine("router").start();
    private final Loop routerLoop = router.newLoop("fix");
    private final FixConnection session =
            new FixConnection(routerLoop, AcceptorSession.SETTINGS, routerLoop::wallMicros, new Acceptor());
    private final List<Status> statuses = new ArrayList<>();
    private int reports;
    private boolean down;

    @BeforeEach
    void logOn() {
        router.network(null).listen(routerLoop, ROUTER, () -> session);
        VirtualHost desk = world.machine("desk").start();
        Loop loop = desk.newLoop("trader");
        FixLine.Account account = new FixLine.Account("T0", "key", new FixBlotter());
        loop.execute(() ->
                new FixLine(loop, desk.network(null), ROUTER, account, new TraderLine.Resume("", List.of()), this));
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void aPauseIsHeardWhileACancelIsPendingAndLastsUntilTheOrderResumes() {
        report('0', '0');
        report('6', '6');
        report('9', '6');
        report('F', '6');
        report('D', '6');

        assertThat(statuses)
                .containsExactly(Status.WORKING, Status.CANCELLING, Status.PAUSED, Status.PAUSED, Status.CANCELLING);
    }

    @Test
    void aRouterThatFallsSilentIsLeftWellWithinTheTimeThatOrdersHaveToEnd() {
        world.runFor(Duration.ofMinutes(1));
        assertThat(down).isFalse();

        router.pause();
        world.runFor(Duration.ofSeconds(20));

        assertThat(down).isTrue();
    }

    @Test
    void aNewsEndsNoSession() {
        routerLoop.execute(() -> session.begin('B').text(Tag.TEXT, "gap").send());
        world.runFor(Duration.ofSeconds(20));
        report('0', '0');

        assertThat(down).isFalse();
        assertThat(statuses).containsExactly(Status.WORKING);
    }

    private void report(char execType, char ordStatus) {
        routerLoop.execute(() -> session.begin('8')
                .text(Tag.ORDER_ID, "K1")
                .text(Tag.CL_ORD_ID, "1")
                .text(Tag.EXEC_ID, "e" + ++reports)
                .character(Tag.EXEC_TYPE, execType)
                .character(Tag.ORD_STATUS, ordStatus)
                .send());
        world.runFor(Duration.ofMillis(100));
    }

    @Override
    public void up() {}

    @Override
    public void streamed(OrderUpdate order) {
        statuses.add(order.status());
    }

    @Override
    public void read(OrderUpdate order, long askedMicros) {}

    @Override
    public void reached(String cursor) {}

    @Override
    public void down(String why) {
        down = true;
    }

    private final class Acceptor implements FixConnection.Listener {
        @Override
        public void opened() {}

        @Override
        public void logon(FixFields logon) {
            session.beginLogon(AcceptorSession.COMP_ID, "T0", (int) logon.number(Tag.HEART_BT_INT))
                    .send();
        }

        @Override
        public void message(FixFields message) {}

        @Override
        public void closed(String why) {}
    }
}
