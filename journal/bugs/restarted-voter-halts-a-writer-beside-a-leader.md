# A restarted voter told a writer that the cluster had stopped, while a leader ran

- **Found by:** the simulator's seed 296 at aa266f57.
- **Showed as:** Two of three voters swapped folders, and one restarted while the leader was reseating them. In its first moments it refused a writer's `Begin` as halted, and advised `resume --nothing-lost`. The cluster needed nothing.
- **Cause:** Its log had both voters at their old addresses, which passes for a loss. It did not consider that its own survey had found a leader. That rule is as in 1fa92428.
- **Fix:** A voter awaits no operator while its survey shows a leader. It sends the caller on, as during any election.
- **Test:** That seed, which fails without the fix and passes with it. It has no script, so a later change will make it another run.
- **Left:** The reason that goes with the redirection (`Advice.on`) still names `resume --nothing-lost`. By a second reader's reasoning, a leader that keeps its majority and can't reseat those voters would also keep this node from taking that word. Nobody has reached that state.
