"""What is computed, and the serial answers that check it. Workers import these."""
