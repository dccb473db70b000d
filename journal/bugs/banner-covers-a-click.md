# In a narrow window, a banner swallowed a click silently

**Found by** a model-run tester of the clients.

**How it showed.** At 960 px, a kill banner came over *Sell* just before the click. Nothing said so, and the order that was typed next bought 5,000.

**Cause.** There the banners lie over the page, so they cover a control without moving it. The guard watched only controls.

**Fix.** The banners are watched like a control, so a click is refused wherever they have just come or gone.

**Cost.** None.

**Test.** `MovedTargetTest.aBannerThatCoversAControlDoesNotSwallowItsClickSilently`.
