# Tests replaced with the last losses

| Test | The rule that it pinned | What guards its promise now |
| --- | --- | --- |
| `TestAFolderDoesNotVouchForAHandOverThatWasLost` | An heir's listing is partial, so only `--give-up` goes on. | `TestALostHandOverIsRebookedFromTheHeirsRows`. A folder alone still does not go on, and the heir must end with the suspense once. |
