# Scripts adapted for the bound on uncovered orders

No test was replaced or deleted.
The script of a full teller looked once for the wages, as soon as an order had found room. A note that a full mailbox has declined is tried again up to 4 s later, so its copy waits for them. They came 2 s later.
