# A hung node delays a cold start by about 10 s

An independent tester paused a node outside the write set, and restarted the three members together. The first receipt came after 11.4 to 14.6 s in eight runs on an overloaded machine, and after 2.1 to 3.6 s with that node killed.

A starting node asks its peers whether a clone of it runs, and waits up to 11 s for the first answer. The other starting nodes do not listen yet, so only the hung one remains.
A shorter wait would weaken that check, and the delay is within the 30 s promised after a power cut. The tester found no broken promise, and it is unchanged.
