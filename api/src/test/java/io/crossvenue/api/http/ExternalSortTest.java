package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSortTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5_000, 10_000_000})
    void itemsWithOneKeyKeepTheirOrderAcrossRuns(int bytesInMemory) throws IOException {
        Random random = new Random(1);
        List<String> items = IntStream.range(0, 2_000)
                .mapToObj(n -> "é" + random.nextInt(10) + " " + n)
                .toList();
        ExternalSort sort = new ExternalSort(bytesInMemory);
        for (String item : items) {
            sort.add(item.substring(0, 2), item.getBytes(UTF_8));
        }

        List<String> sorted = new ArrayList<>();
        for (ExternalSort.Item item = sort.take(); item != null; item = sort.take()) {
            sorted.add(new String(item.value(), UTF_8));
        }
        sort.close();

        assertThat(sorted)
                .isEqualTo(items.stream()
                        .sorted(Comparator.comparing(item -> item.substring(0, 2)))
                        .toList());
    }
}
