package io.crossvenue.api.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Stop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReasonsTest {
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `([a-z-]+)` \\|.*\\n(?!\\|---)");

    @Test
    void theManualListsEveryReasonOnce() throws IOException {
        Set<String> reasons = new HashSet<>(words(Stop.values()));
        reasons.addAll(words(Hold.values()));
        reasons.add(OrderJson.CHILD_UNANSWERED);

        assertThat(listedUnder("Reasons")).containsExactlyInAnyOrderElementsOf(reasons);
    }

    @Test
    void theManualListsEveryCauseForPassingOverAVenueOnce() throws IOException {
        assertThat(listedUnder("Venues passed over"))
                .containsExactlyInAnyOrderElementsOf(words(PassedOver.Why.values()));
    }

    private static List<String> words(Enum<?>[] constants) {
        return Arrays.stream(constants).map(Words::of).toList();
    }

    private static List<String> listedUnder(String heading) throws IOException {
        String page = Files.readString(Path.of("../docs/reasons.md"));
        String section = page.split("\n## " + heading + "\n", 2)[1].split("\n## ", 2)[0];
        return ROW.matcher(section).results().map(row -> row.group(1)).toList();
    }
}
