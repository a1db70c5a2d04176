# B323: a roll call by two clocks

**Fixed** in 40e89607. Found by reading. A leader timed its roll call from the rules' own time, which never goes back, to the clock's. After a step back of the clock every round trip seemed to take no time,
and after a step of 16 s no roll was fresh, until a restart. It cost only the choice of near relays.
