package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeskCopyCommandsTest {
    @AutoClose
    private final StubRouter router = new StubRouter("");

    @Test
    void anOperatorSeesWhatDiffersBeforeAndAfterThePick() {
        router.copies = "{'id':'4-ab','changes':[{'number':4,'by':'olga','summary':'an edit'}],"
                + "'rows':[{'summary':'a row'}],'lostCosts':['RAIN']}";

        assertThat(router.admin("copies").out()).contains("admin pick COPY", "Copy 4-ab", "an edit", "a row", "RAIN");
        assertThat(router.admin("pick 5-cd").out())
                .contains("Kept copy 5-cd", "admin unkill desk", "Dropped copy 4-ab", "a row");
        assertThat(router.picked).isEqualTo("{\"copy\":\"5-cd\"}");
    }
}
