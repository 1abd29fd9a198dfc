# A new site's first start was refused for its default menu

`run start --menu` failed because another menu "came into force while the farm was setting up", although nobody had given another command.

**Found by** a tester who set up a detector of its own.

**Cause.** `kestrel up` offers the scenario's menu once all nodes are up. A waiting command took that for a newer command's choice.

**Fix.** Control's answer marks such a menu as `offered`, and a waiting command ignores it.

**Test.** `TestAMenuThatNobodyChoseReplacesNoneAndJudgesNoOutsideBoards` checks the mark. The command itself was checked on real processes.

**Cost.** A menu in the API has one more optional field.
