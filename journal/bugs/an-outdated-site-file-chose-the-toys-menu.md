# An outdated site file started real boards under the toy's menu

**Found by** the tester of the operator's tools. A user's copy still had the `scenario` of the site's trials, and a plain `run start` judged the real boards with the reference menu.

**Cause.** The command offered that menu and set `default_menu` by its own file, and control believed both.

**Fix.** Control ignores the offer on a site that has its own boards and no scenario. It honours `default_menu` only if its own file gives a scenario. This also guards against older copies of the command.

**What was not done.** The user's file must still give a scenario too. `kestrel up` writes one into the nodes' copy of every synthetic site, so control's word alone would have let `run start --boards` through where it is refused today.

**Tests.** `TestAnOutdatedSiteFileStartsNoRealBoardsUnderTheToysMenu`.

**Cost.** A script that sends `default_menu` to a site without a scenario must name its menu.
