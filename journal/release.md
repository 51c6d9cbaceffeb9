# The last check of the fifth release
