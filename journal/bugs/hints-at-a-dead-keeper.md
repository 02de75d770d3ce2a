# A seed pointed for ever at a dead keeper

**Found by** the check of the core.

**How it showed.** With more keepers than replicas, no traffic and one of control's keepers dead, a client whose only live seed held no replica of control never got through.

**Cause.** The seed took turns among control's keepers by control's index, which stands still in an idle cluster.

**Fix.** It takes turns by its own clock. It costs nothing.

**Test.** The simulator's `namesakes::a_seed_without_control_leads_past_any_dead_keeper`.
