package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookingSorterTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 500, 1_000_000})
    void eachBookingComesOnceAndInOrderHoweverLittleFitsInMemory(int charsInMemory) throws IOException {
        List<Integer> bookings = IntStream.range(0, 2_000).boxed().toList();
        List<Integer> met = new ArrayList<>(bookings);
        met.addAll(bookings.subList(300, 900));
        Collections.shuffle(met, new Random(1));
        BookingSorter sorter = new BookingSorter(charsInMemory);

        for (int n : met) {
            sorter.add(new BookingSorter.Place(n / 10, n % 10 / 5, n), row(n));
        }
        StringBuilder sorted = new StringBuilder();
        for (String rows = sorter.take(100); !rows.isEmpty(); rows = sorter.take(100)) {
            sorted.append(rows);
        }
        sorter.close();

        assertThat(sorted)
                .hasToString(bookings.stream().map(BookingSorterTest::row).collect(Collectors.joining()));
    }

    private static String row(int n) {
        return "São Paulo," + n + "\r\n";
    }
}
