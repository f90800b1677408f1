# 100,000 receipts a second on twenty machines

## Question

Twenty 4-core machines [served 75,000/s](write-path-on-machines.md#with-members-that-exchange-fragments) with 43% idle, and were overloaded at 100,000/s. One machine cannot hold that cluster, and its loopback hides the
kernel's share. What do the sequencer and the members spend their time on there, and what delays their timers? Do five machines carry 45,000/s since [admission by queue delay](admission.md)?
