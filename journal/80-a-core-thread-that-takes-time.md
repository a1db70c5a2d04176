# A core thread that takes time
