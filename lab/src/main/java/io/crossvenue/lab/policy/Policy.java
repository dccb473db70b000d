package io.crossvenue.lab.policy;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.venuefix.FixAdapter;

/** How a simulated router trades, and how it reaches its venues. */
public interface Policy {
    Policy STANDARD = new Policy() {};

    /** The real router's, with large jobs paced so closely that a campaign's few orders have to wait their turn, and with each amendment trimming all that it can. */
    Policy CLOSELY_PACED = new Policy() {
        @Override
        public Tactics tactics() {
            return new Tactics() {
                @Override
                public int unfinishedMax() {
                    return 8;
                }

                @Override
                public int childrenKept() {
                    return 1;
                }

                @Override
                public int amendmentsKept() {
                    return 1;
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
