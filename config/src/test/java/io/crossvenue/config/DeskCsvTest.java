package io.crossvenue.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeskCsvTest {
    private static final List<String> VENUES = List.of("alder", "birch");
    private static final Contract RAIN = new Contract(
            "RAIN",
            "Rain in São Paulo, \"by May\"",
            List.of(new Listing("alder", "0042", Outcome.YES), new Listing("birch", "DRY", Outcome.NO)));
    private static final String TITLE = "\"Rain in São Paulo, \"\"by May\"\"\"";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,title,alder,birch,opposite\nRAIN,%s,0042,DRY,birch\n",
                "\uFEFFName;Title;Alder;Birch;Opposite\r\nRAIN;%s;0042;DRY;Birch\r\n;;;;\r\n",
                "sep=;\r\nname;title;alder;birch;opposite\r\nRAIN;%s;\"=\"\"0042\"\"\";DRY;birch",
                "opposite\tbirch\talder\ttitle\tname\t\t\rbirch\tDRY\t0042\t%s\tRAIN\t\t\r",
                "\n name , title , alder , birch , opposite\n\nRAIN\u00A0, %s , 0042 , DRY , birch\n",
                "Contracts, May 2030;;;;\n;;;;\nname;title;alder;birch;opposite\nRAIN;%s;0042;DRY;birch\n"
            })
    void contractsReadTheSameHoweverTheyWereSaved(String csv) {
        assertThat(DeskCsv.contracts(csv.formatted(TITLE).getBytes(UTF_8), VENUES))
                .containsExactly(RAIN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            A,a/name,alder/Z,z                      | line 1: this looks like a row, but the headings are on line 2
            name,title,alder/A,Yes, or no,/B,Fine,b | line 2: this row has more cells than there are
            name,title,alder,birch/A,Rain, May,R5,  | line 2: this row has more cells than there are
            name,alder/A,#REF!                      | line 2: alder '#REF!' is not a symbol
            name,alder/A,NULL                       | line 2: alder 'NULL' is not a symbol
            name,alder/A,2.17e+76                   | line 2: alder '2.17e+76' lost its digits
            name,alder/A,21742633143463900000000000 | lost its digits
            """)
    void whatASpreadsheetSpoiltIsNotTakenForASymbolOrATitle(String lines, String complaint) {
        assertThatThrownBy(() -> DeskCsv.contracts(lines.replace('/', '\n').getBytes(UTF_8), VENUES))
                .hasMessageContaining(complaint);
    }

    @Test
    void unicodeTextIsReadAndAnotherEncodingIsRefusedByItsLine() {
        String csv = "name\ttitle\talder\tbirch\topposite\r\nRAIN\t" + TITLE + "\t0042\tDRY\tbirch\r\n";

        assertThat(DeskCsv.contracts(("\uFEFF" + csv).getBytes(UTF_16LE), VENUES))
                .containsExactly(RAIN);
        assertThatThrownBy(() -> DeskCsv.contracts(csv.getBytes(ISO_8859_1), VENUES))
                .hasMessageContaining("line 2", "CSV UTF-8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,role,orderSize,orderValue,distance,Notes\nann,operator,10000,2500.5,0.05,new in May",
                "Name,Role,Order size,order_value,Distance\nann,Operator,\"10,000\",\"$2,500.50\",.05",
                "name;role;orderSize;orderValue;distance\nann;OPERATOR;10 000;2.500,50;0,05",
                "name,role,orderSize,orderValue,distance\nann,operator,1.00E+04,2500.500,5E-2"
            })
    void limitsReadTheSameHoweverTheyWereFormatted(String csv) {
        assertThat(DeskCsv.traders(csv.getBytes(UTF_8)))
                .containsExactly(
                        new Trader("ann", Role.OPERATOR, List.of(), new Limits(10_000, 2_500_500_000L, 500, 0, 0, 0)));
    }

    @Test
    void onlyTheHashOfAKeyIsKept() {
        String key = Keys.newKey();

        assertThat(DeskCsv.traders(("name,key\nann," + key).getBytes(UTF_8))
                        .get(0)
                        .keyHashes())
                .containsExactly(Keys.hash(key));
        assertThatThrownBy(() -> DeskCsv.traders(("ann," + key).getBytes(UTF_8)))
                .hasMessageNotContaining(key);
        assertThatThrownBy(() -> DeskCsv.traders(("name,orderSize\nann," + key).getBytes(UTF_8)))
                .hasMessageNotContaining(key);
        assertThat(Keys.hash("abc")).isEqualTo("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                              | the file is empty
            name                            | no rows
            role~trader                     | line 1: there is no column 'name'
            name,ordersise~ann,5            | line 1: unknown column 'ordersise'
            name,role,Role~ann              | line 1: there are two columns 'role'
            name~ann~~bob~ann               | line 5: ann is also on line 2
            name,orderSize~ann,5~Total,5    | line 3: this looks like a row of totals
            name,role~,trader               | line 2: name is missing
            name,role~ann,boss              | line 2: role must be one of trader, operator, auditor, broker, not
            name,orderSize~ann,10,000       | line 2: cell 3 has no heading
            name;orderSize~ann;10.000       | line 2: orderSize '10.000' could be 10 or 10000
            name,orderSize~ann,1.5          | line 2: orderSize must be a whole number
            name,orderSize~ann,-1           | line 2: orderSize must be a number above 0
            name,orderSize~ann,1E+99        | line 2: orderSize may be at most
            name,key~ann,short              | line 2: key must be 16 to 128
            name,role,orderSize~ann,trader  | line 2: this row ends before the column 'orderSize'
            name,position~ann,10.000        | line 2: position '10.000' could be 10 or 10000
            name,orderValue,distance~ann,"1,500","0,05" | line 2: orderValue '1,500' could be 1500 or 1.5
            name,key~ann,1.23456789012346E+19 | line 2: the key lost its digits
            name~1.23457E+11                | line 2: name '1.23457E+11' lost its digits
            name,role~ann,"trader~bob       | line 2: a quoted cell is not closed
            """)
    void aMistakeIsNamedWithItsLine(String csv, String complaint) {
        assertThatThrownBy(() -> DeskCsv.traders(csv.replace('~', '\n').getBytes(UTF_8)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining(complaint);
    }

    @Test
    void linesAreCountedAcrossACellWithALineBreak() {
        byte[] csv = "name,title,alder,opposite\nA,\"two\nlines\",X,\nB,,Y,birch".getBytes(UTF_8);

        assertThatThrownBy(() -> DeskCsv.contracts(csv, VENUES))
                .hasMessage("line 4: opposite names birch, where B has no symbol");
    }
}
