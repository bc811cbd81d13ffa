# What 5,000 equivocations per second cost a validator
