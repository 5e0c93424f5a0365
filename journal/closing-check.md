# The closing check

An independent tester, a model that wrote none of the product, listed the promises and checked them against records of real clusters.
