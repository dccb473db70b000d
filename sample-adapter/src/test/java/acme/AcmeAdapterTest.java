package acme;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.testkit.AdapterContract;
import io.crossvenue.testkit.TestVenue;

/** The whole contract is inherited. */
class AcmeAdapterTest extends AdapterContract {
    @Override
    protected VenueAdapter newAdapter() {
        return new AcmeAdapter();
    }

    @Override
    protected TestVenue startVenue() {
        return new MockAcme(0);
    }
}
