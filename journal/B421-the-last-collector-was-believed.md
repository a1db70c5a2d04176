# B421. The last collector was believed

**Fixed.** When a round is skipped, its four collectors name the voters of a withheld block, and the rest fetch it from those. Each list replaced the one before.
So one colluding collector that spoke last sent everyone to colluders. That added 0.5 s to what a bad leader costs ([212](212-the-worst-attack-on-lean-timers.md)).

**Fix.** A validator believes the votes that it collected itself, then the present round's leader, and otherwise the first list. If that leader lies, its round was lost anyway. The attack now adds 0.2 s, in one run.
The union of the lists would not do, since a colluder would name everyone. `b421_a_later_list_of_voters_does_not_replace_the_first` fails without the fix.
