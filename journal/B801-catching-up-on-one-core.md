# B801
