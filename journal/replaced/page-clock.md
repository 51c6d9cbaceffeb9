# A test changed for the page's clock

`TestThePageTellsTheTruthAboutLinks` made a request expire by moving the browser's clock. The page now goes by the network's, so that test uses a request which really expires.
`TestAPhoneWhoseClockIsDaysWrongPaysLinksAndIsWarnedOfRepeats` holds that the browser's clock decides nothing.
