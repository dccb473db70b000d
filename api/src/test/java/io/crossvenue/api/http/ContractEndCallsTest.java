package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.order.Side;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ContractEndCallsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void aLostChildsFillsAreCheckedInTheVenuesTerms() {
        String check = "/v1/admin/children/K-1/lost-fills?venue=alder&symbol=R%2F5&side=sell&size=";
        server.front.lostFills = new LostFills("K-1", "alder", "R/5", Side.SELL, 2_50);

        assertThat(server.get(check + "2.5", OPERATOR).body()).isEqualTo("{\"childId\":\"K-1\"}");
        assertThat(server.get(check + "250", OPERATOR).statusCode()).isEqualTo(409);
    }

    @Test
    void anAdjustmentJustAfterTheLastCheckKeepsTheContractOpen() {
        Contract open = listHail();
        afterLastCheck(new DeskChange.Adjust(
                List.of(new Adjustment("late", "alice", "HAIL", "alder", 5_00, 5_000, 0, "", "ops", 0))));

        assertThat(retireHail()).isEqualTo(503);
        assertThat(server.front.desk.contract("HAIL")).isEqualTo(open);
    }

    @Test
    void anEditOfAnotherContractDoesNotStopARetirement() {
        listHail();
        afterLastCheck(new DeskChange.PutContracts(List.of(new Contract("SLEET", "", List.of()))));

        assertThat(retireHail()).isEqualTo(200);
        assertThat(server.front.desk.contract("HAIL")).isNull();
    }

    private Contract listHail() {
        Contract open = new Contract("HAIL", "", List.of());
        server.front.change("ops", new DeskChange.PutContracts(List.of(open))).join();
        return open;
    }

    private void afterLastCheck(DeskChange change) {
        server.front.afterRetirementCheck = () -> {
            if (server.front.desk.contract("HAIL").closesAtMicros() != 0) {
                server.front.change("ops", change).join();
            }
        };
    }

    private int retireHail() {
        return server.call("DELETE", "/v1/admin/contracts/HAIL", OPERATOR, "").statusCode();
    }
}
