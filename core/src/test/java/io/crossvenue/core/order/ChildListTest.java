package io.crossvenue.core.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChildListTest {
    private static final Intent INTENT = new Intent(new Listing("A", "C", Outcome.YES), 5_000, 10_00, true, 0);

    private static final List<ChildState> STATES = List.of(ChildState.values());

    @Test
    void itAgreesWithAPlainListAndLeavesItsPastAlone() {
        Random random = new Random(1);
        List<Child> quick = List.of();
        List<Child> plain = new ArrayList<>();
        for (int step = 0; step < 1_500; step++) {
            List<Child> before = quick;
            List<Child> plainBefore = List.copyOf(plain);
            int place = random.nextInt(5) == 0 ? plain.size() : random.nextInt(plain.size() + 1);
            ChildState state = STATES.get(random.nextInt(STATES.size()));
            Child child = new Child(
                    "X-" + (place + 1),
                    INTENT,
                    state,
                    Sizes.of(random.nextInt(3)),
                    Sizes.of(random.nextInt(9)),
                    0,
                    0,
                    0,
                    0,
                    "");
            quick = ChildList.with(step % 100 == 0 ? ChildList.of(plainBefore) : quick, child);
            if (place == plain.size()) {
                plain.add(child);
            } else {
                plain.set(place, child);
            }

            assertThat(quick).isEqualTo(plain);
            assertThat(before).isEqualTo(plainBefore);
            assertThat(ChildList.reserved(quick))
                    .isEqualTo(plain.stream().mapToLong(Child::reserved).sum());
            assertThat(ChildList.unsettled(quick))
                    .isEqualTo(plain.stream().filter(each -> !each.settled()).toList());
            assertThat(ChildList.allSettled(quick)).isEqualTo(plain.stream().allMatch(Child::settled));
        }
    }
}
