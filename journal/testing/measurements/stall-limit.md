# The scheduled run with a stall limit

Date: 2027-01-10. Commit: e40521b. Status: recorded.
