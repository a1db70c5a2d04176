// Import this before devnet.js to get a chain that has had no handover, so that a test can stage the first.

process.env.TESSEL_FIRST_EPOCH = "1";
