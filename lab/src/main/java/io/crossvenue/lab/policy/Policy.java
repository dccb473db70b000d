package io.crossvenue.lab.policy;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.venuefix.FixAdapter;

/** How a simulated router trades, and how it reaches its venues. */
public interface Policy {
    Policy STANDARD = new Policy() {};

    /** The real router's, with large jobs paced so closely that a campaign's few orders have to wait their turn. */
    Policy CLOSELY_PACED = new Policy() {
        @Override
        public Tactics tactics() {
            return new Tactics() {
                @Override
                public int unfinishedMax() {
                    return 8;
                }
            };
        }
    };

    default Tactics tactics() {
        return Tactics.STANDARD;
    }

    default VenueAdapter adapter() {
        return new FixAdapter();
    }
}
