# Two types for fills and runs, and four packages for the calls to control

## The problem

At `f2fe9f4`, a field named `Run` held a fill's number in the nodes' messages, fragments, sheets and segments, and a run's
number in the users' calls. Both were `uint32`. The two numbers are equal until an operator gives `kestrel run next`, so
code that confused them passed most tests. The confusion reached physicists too: `Event.Run` was the fill's number, so an
algorithm that looked up conditions by it used those of the wrong run.

One package, `proto/api`, held the domain's types, the nodes' calls, the users' calls and the HTTP client. 44 packages
imported it, including `segfiles` and `judge`, which make no call.

## The types

`ids.Fill` and `ids.Run` were introduced in `86b08d1`. A throwaway program built on `go/types` chose the type of each
variable. It joined variables that are assigned to, passed to or compared with each other into a graph. It was told
which fields of the messages certainly mean a fill or a run, and it took the minimum cut between the two groups. Each edge
of the cut became an explicit conversion. A second program listed the JSON keys of every struct before and after, to show
that no struct which is encoded as JSON had changed its keys.

The struct `api.Run` also described both things. We considered three forms for it, and built only the last:

- One struct would need a conversion wherever a node reads the number, which defeats the purpose.
- A generic struct would leave literals as they were. But making a run from its fill would have to copy each field by name,
  and a field that is added later could be forgotten.
- `model.Fill` and `model.Run` each have their own number, and embed a common `model.Period`. Literals are longer, but the
  JSON is the same and a run takes its fill's settings in one assignment.

The public packages keep `uint32`, because programs outside the module cannot name an internal type. Only the name
`Event.Run` changed, so that an algorithm which relies on it stops compiling, and its author looks at it.

One thing failed: the ROOT library panics when it reads a branch into a named integer type. Exported columns therefore
remain `uint32`.

## The packages

`ca8fd46` split `proto/api` into `model`, `nodeapi`, `userapi` and `rpc`. `Orders` and `CopyOrder` are replies to nodes'
calls, but they are in the model, because `proto/wire` relays the first and `segfiles` reads the second. A node's client
embeds a user's client on the same connection, since nodes also fetch menus, and a second connection from every node would
double the leader's handshakes.
