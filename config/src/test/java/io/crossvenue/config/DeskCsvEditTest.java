package io.crossvenue.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sheets that are uploaded over contracts and traders that the desk already has. */
class DeskCsvEditTest {
    private static final List<String> VENUES = List.of("alder", "birch", "cedar");
    private static final Listing WET = new Listing("alder", "WET", Outcome.YES);
    private static final Listing DRY = new Listing("birch", "DRY", Outcome.NO);
    private static final String KEY = "the-first-key-of-ann";
    private static final Limits LIMITS = new Limits(10, 20_000_000, 300, 40, 50, 60);

    private final Desk desk = Desk.EMPTY.after(new Revision(
            1,
            0,
            "init",
            0,
            new DeskChange.Together(List.of(
                    new DeskChange.PutVenues(VENUES.stream()
                            .map(name -> new VenueTerms(
                                    name,
                                    Finality.ORDERED,
                                    100,
                                    100,
                                    0,
                                    new FeeEntry(null, null, null, null).schedule()))
                            .toList()),
                    new DeskChange.PutContracts(List.of(rain("Rain", WET, DRY))),
                    new DeskChange.PutTraders(List.of(
                            new Trader("ann", Role.OPERATOR, List.of(Keys.hash(KEY), "b".repeat(64)), LIMITS)))))));

    @Test
    void aContractKeepsWhateverHasNoColumn() {
        assertThat(contract("name,title\nRAIN,Hail")).isEqualTo(rain("Hail", WET, DRY));
        assertThat(contract("name,alder,birch,cedar\nRAIN,WET,DRY,")).isEqualTo(rain("Rain", WET, DRY));
        assertThatThrownBy(() -> contract("name,title,alder,birch,opposite\nRAIN,Hail"))
                .hasMessageContaining("line 2: this row ends before the column 'opposite'");
        assertThat(contract("name,title,notes\nRAIN,Hail")).isEqualTo(rain("Hail", WET, DRY));
        assertThat(contract("name,cedar,opposite\nRAIN,R/5,"))
                .isEqualTo(rain("Rain", WET, DRY, new Listing("cedar", "R/5", Outcome.YES)));
    }

    @Test
    void anEmptyCellClearsItsOwnValue() {
        assertThat(contract("name,title,alder\nRAIN,,")).isEqualTo(rain("", DRY));
        assertThat(contract("name,opposite\nRAIN,"))
                .isEqualTo(rain("Rain", WET, new Listing("birch", "DRY", Outcome.YES)));
        assertThat(contract("name,alder,birch,cedar\nRAIN,,,")).isEqualTo(rain("Rain"));
        assertThat(trader("name,position,children\nann,,7").limits())
                .isEqualTo(new Limits(10, 20_000_000, 300, 0, 50, 7));
    }

    @Test
    void aContractWithNoSymbolsStaysOnTheVenuesThatHaveNoColumn() {
        Desk everywhere = with(new DeskChange.PutContracts(List.of(rain(""))));

        assertThat(DeskCsv.contracts("name,alder,cedar\nRAIN,WET,".getBytes(UTF_8), VENUES, everywhere))
                .containsExactly(rain("", WET, new Listing("birch", "RAIN", Outcome.YES)));
    }

    @Test
    void emptyingSomeVenuesNeverListsAContractOnTheOthers() {
        assertThatThrownBy(() -> contract("name,alder,birch\nRAIN,,"))
                .hasMessageContaining("line 2: this removes the last symbol");
    }

    @Test
    void aTraderKeepsTheirRoleLimitsAndKeys() {
        assertThat(trader("name,role\nann,trader")).isEqualTo(new Trader("ann", Role.TRADER, List.of(), LIMITS));
        assertThat(trader("name,role,key\nann,," + KEY)).isEqualTo(new Trader("ann", Role.OPERATOR, List.of(), LIMITS));
    }

    @Test
    void aKeyThatASheetReplacesDoesNotPassToAnotherTrader() {
        assertThatThrownBy(() -> trader("name,key\nann,the-second-key-of-ann\nbob," + KEY))
                .hasMessageContainingAll("line 3", "already in use");
    }

    @Test
    void aTokenIdKeepsEveryDigit() {
        String token = "21742633143463906290569050155826241533067272736897614950488156847949938836455";

        assertThat(contract("name,cedar\nRAIN," + token).on("cedar"))
                .isEqualTo(new Listing("cedar", token, Outcome.YES));
    }

    private Contract contract(String csv) {
        return DeskCsv.contracts(csv.getBytes(UTF_8), VENUES, desk).get(0);
    }

    @Test
    void aKeyThatAnEarlierReleaseRevokedAndForgotComesBackUnderNoName() {
        Desk stored = desk;
        for (DeskChange change : List.of(
                new DeskChange.PutTraders(IntStream.range(0, 600)
                        .mapToObj(n -> new Trader("T" + n, Role.TRADER, List.of(Keys.hash(KEY + n)), LIMITS))
                        .toList()),
                new DeskChange.RevokeKey("T1", ""))) {
            stored = stored.after(new Revision(stored.revision() + 1, 0, "ann", 0, change));
        }
        Desk upgraded = Desk.of(new DeskChange.Together(DeskChanges.each(stored.whole(), DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.PutRevokedKeys))
                .toList()));

        assertThatThrownBy(() ->
                        DeskCsv.traders(("name,key\nT2," + KEY + "2\nrenamed," + KEY + 1).getBytes(UTF_8), upgraded))
                .hasMessageContainingAll("line 3", "revoked before the upgrade");
    }

    private Trader trader(String csv) {
        return DeskCsv.traders(csv.getBytes(UTF_8), desk).get(0);
    }

    private static Contract rain(String title, Listing... listings) {
        return new Contract("RAIN", title, List.of(listings));
    }

    @ParameterizedTest
    @ValueSource(strings = {"orderSize", "orderValue", "distance", "position", "messagesPerSec", "children"})
    void aLimitOfZeroIsRefusedAndNoneRemovesIt(String limit) {
        assertThatThrownBy(() -> trader("name," + limit + "\nann,0.0"))
                .hasMessageContainingAll("line 2: " + limit + " cannot be 0", "'none'");
        assertThat(trader("name," + limit + "\nann,None").limits())
                .isNotEqualTo(LIMITS)
                .isEqualTo(trader("name," + limit + "\nann,").limits());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            004512             | 4512
            731905             | 731905.0
            731905             | 731,905
            12E5               | 1200000
            1.234567890        | 1.23456789
            1.234567890        | 1,23456789
            1.234567891234     | 1.234567891
            482915736402918573 | 482915736402918000
            482915736402918573 | 482915736402919000
            482915736402918573 | 482915736402918592
            MAY-26             | 26-May
            SEPT2              | 2-Sep
            2030-05-01         | 5/1/2030
            DEC-2031           | Dec-31
            2031-06            | Jun-31
            3-1                | 1-Mar
            3-1                | 3/1/2031
            2031-05-31         | 5/31/31
            2031-05-31         | 31.05.31
            31MAY2031          | 31-May-31
            5/31/31            | 2031-05-31
            2031-12-01         | 01-12-2031
            2031-12-02         | 2031/12/2
            NOV-2031           | Nov 31
            SEP-2031           | Sept-31
            JUN-26             | 26. Jun
            APR-2031           | apr-31
            """)
    void aSymbolThatASpreadsheetChangedIsRefusedUnlessItIsWrittenAsText(String symbol, String saved) {
        assertThatThrownBy(() -> symbolAfter(symbol, saved))
                .hasMessageContaining("line 2: alder '%s' is what a spreadsheet makes of '%s'", saved, symbol);
        assertThat(symbolAfter(symbol, "=\"" + saved + "\"")).isEqualTo(saved);
    }

    @ParameterizedTest
    @CsvSource({
        "004512,004512",
        "004512,004513",
        "1000000009,1000000010",
        "1.25,1.3",
        "MAY-26,JUN-26",
        "482915736402918573,482915736402918574"
    })
    void anotherSymbolIsTaken(String symbol, String next) {
        assertThat(symbolAfter(symbol, next)).isEqualTo(next);
    }

    @Test
    void aNameThatLostItsZerosAddsNobody() {
        Desk known = with(new DeskChange.Together(List.of(
                new DeskChange.PutContracts(List.of(new Contract("0042", "", List.of()))),
                new DeskChange.PutTraders(List.of(new Trader("007", Role.TRADER, List.of(), LIMITS))))));

        assertThatThrownBy(() -> DeskCsv.traders("name,position\n7,1".getBytes(UTF_8), known))
                .hasMessageContaining("name '7' is what a spreadsheet makes of '007'");
        assertThatThrownBy(() -> DeskCsv.contracts("name,title\n42,Hail".getBytes(UTF_8), VENUES, known))
                .hasMessageContaining("name '42' is what a spreadsheet makes of '0042'");
        assertThat(DeskCsv.traders("name\n8\n007".getBytes(UTF_8), known)).hasSize(2);
    }

    @Test
    void aNameOrAnEventThatBecameADateIsRefused() {
        Desk known = with(new DeskChange.PutContracts(List.of(new Contract("JUN-26", "", List.of()).inEvent("DEC1"))));

        assertThatThrownBy(() -> DeskCsv.contracts("name,title\n26-Jun,Hail".getBytes(UTF_8), VENUES, known))
                .hasMessageContaining("name '26-Jun' is what a spreadsheet makes of 'JUN-26'");
        for (String name : List.of("JUN-26", "HAIL")) {
            byte[] sheet = ("name,event\n" + name + ",1-Dec").getBytes(UTF_8);
            assertThatThrownBy(() -> DeskCsv.contracts(sheet, VENUES, known))
                    .hasMessageContaining("event '1-Dec' is what a spreadsheet makes of 'DEC1'");
        }
        assertThat(DeskCsv.contracts("name;event\n27-Jun;2-Dec\n=\"26-Jun\";DEC1".getBytes(UTF_8), VENUES, known))
                .extracting(Contract::name)
                .containsExactly("27-Jun", "26-Jun");
    }

    @ParameterizedTest
    @CsvSource({"2031-05-31 22:00:00Z", "2031-05-31 22:00:00+00", "2031-06-01T00:00:00+0200", "2031-05-31 16:30-05:30"})
    void aClosingTimeIsReadAsDatabasesWriteIt(String cell) {
        assertThat(DeskCsv.contracts(("name,closesAt\nHAIL," + cell).getBytes(UTF_8), VENUES))
                .extracting(Contract::closesAtMicros)
                .containsExactly(1_938_031_200_000_000L);
    }

    @ParameterizedTest
    @CsvSource({"2031-05-31 22:00:00", "2031-05-31", "5/31/2031 22:00", "2031-02-30 22:00:00Z"})
    void aClosingTimeThatCouldBeMisreadIsRefused(String cell) {
        assertThatThrownBy(() -> DeskCsv.contracts(("name,closesAt\nHAIL," + cell).getBytes(UTF_8), VENUES))
                .hasMessageContaining("line 2: closesAt must be");
    }

    private String symbolAfter(String symbol, String cell) {
        Desk listed = with(new DeskChange.PutContracts(List.of(rain("", new Listing("alder", symbol, Outcome.YES)))));
        return DeskCsv.contracts(("name;alder\nRAIN;" + cell).getBytes(UTF_8), VENUES, listed)
                .get(0)
                .on("alder")
                .symbol();
    }

    private Desk with(DeskChange change) {
        return desk.after(new Revision(desk.revision() + 1, 0, "ann", 0, change));
    }
}
