# The banner was green while no event counted as recorded (U5)

Once its mask had been acknowledged, a site showed a green "Taking data, live time 100%" above "about 0% recorded".

**Found by** the tester of the control room.

**Cause.** Live time counts masked events as whole, and a fill's recorded share does not. Only the mask's alarm coloured the banner, and an acknowledged warning does not do so.

**Fix.** While a run takes data under a mask, the banner is amber and adds "but no event counts as recorded". It turns green once the mask is lifted. We checked the page of a running site in Chromium.

**Test.** `TestTheBannerIsNotGreenWhileNothingCountsAsRecorded` failed without the fix.

**Cost.** Under a lasting mask, a new warning changes the banner's text and not its colour.
