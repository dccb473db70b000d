package io.crossvenue.labcli.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.labcli.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@InBrowser
class GapTest extends ConsoleFixture {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("traders=2");

    GapTest() {
        super(CLUSTER);
    }

    @Test
    void afterAGapTheBlotterHasOnlyTheOrdersThatTheRoutersHave() {
        openContract(0, CLUSTER.key(0), "C1");
        browser.run("""
                window.WebSocket = class extends WebSocket {
                  constructor(...all) {
                    super(...all);
                    this.addEventListener('message', ({data}) => {
                      if (JSON.parse(data).orderId) window.last = {socket: this, order: JSON.parse(data)};
                    });
                  }
                };
                window.tell = (message) => last.socket.onmessage({data: JSON.stringify(message)});
                return import(new URL('net/routers.js', document.querySelector('script[type=module]').src))
                  .then(({routers}) => routers.dispatchEvent(new Event('moved')));
                """);
        rest(CLUSTER.key(0), "C1");
        browser.sees("#blotter-count", "1 open");
        Browser.eventually(
                () -> assertThat(browser.run("return 'last' in window")).isEqualTo(true));
        browser.run("tell({...last.order, orderId: 'LOST'})");
        browser.sees("#blotter-count", "2 open");

        browser.run("tell({gap: true, shard: 0, cursor: last.order.cursor})");

        browser.sees("#gap-banner", "may have traded");
        browser.sees("#blotter-count", "1 order, 1 open");
    }
}
