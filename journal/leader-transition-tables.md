# Transition tables and components in the leader

`leader.Core` had 294 methods, and each could reach every field. A job's state was assigned in ten statements of five files, and a host's state
was a combination of `record.Down`, `session` and `isSilent` that nothing named. Adding a state meant reading all of it.

## Tables

`job_states.go` and `host_states.go` list each change as a trigger, its source states and its target. Callers name a trigger, never a state.

| Question | Options | Choice |
|---|---|---|
| One table for hosts, or two | One needs 5 × 3 states, since a host drains whether or not it is heard | Two: liveness and drain |
| Store the host's state, or derive it | A derived one cannot disagree with its inputs, but a state such as "suspected" depends on history | Kept in memory. `Down` is written from it |
| A change that no row permits | A panic stops each later leader too. A refusal leaves the caller's other changes half made | It takes the trigger's usual target and is reported. Tests fail, and a manager logs an error |

Two things stay outside: `isConfirmed`, which only says whether a host has reported in this term, and a record that a host returns after a restore, which replaces the job's record whole.

## Components

`deliverer`, `chainRunner` and `repairer` share `termClock`, `hostSet` and `jobSet`, and reach the rest through interfaces of 3, 9 and 6 methods. Only that of
`chainRunner` can change a job's state. `Core` has 233 methods left. Separate packages were not tried: they would need most of `job` and `host` exported.
So the interfaces limit calls, but a component can still write a job's fields, and `job` still holds the components' schedules.

## Evidence that behavior is unchanged

Before and after each step, the digests of all effects of 803 harness runs (every test of the package, and 300 random seeds twice) and the traces of 3,000 simulated
schedules were equal. The simulation has no chains and no deliveries, so those rest on the harness. Speed was not measured.

One mistake: the step that moved the commit checks renamed their receiver, and two deliberately broken builds stopped matching the source for one commit.
