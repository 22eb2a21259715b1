# A rebuild restored given-up request IDs

Found by a tester model. [The related entry](rebuild_regains_given_up_ids.md) has the cause, the fix and the test.
